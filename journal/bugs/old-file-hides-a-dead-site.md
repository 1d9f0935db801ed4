# `status` with an old cluster file hid a dead site

**Found by** an independent check of the operator's tools.

**How it showed.** An operator's folder missed a publication. The site and the relay that it had added died, and `status` exited with 0.

**Cause.** It walked only the sites of its own file, and never compared revisions.

**Fix.** A newer revision in the table is the error `own_file_old`.

**Cost.** `status` also fails from a folder that a new file has yet to reach.

**Test.** `TestAnOnlookerWithAnOldFileVouchesForNothing`.

**Set aside.** A warning, which a script that reads the exit code would miss.
