# `braid cp ../file` sent another file

**Showed.** In a folder that was entered by a link, `../config.json` was sent from beside the link, with exit 0.

**Found by** an independent check of copies.

**Cause.** `filepath.Abs` removes `..` as text.

**Fix.** The source is split as it was written, and the kernel opens its folder.

**Cost.** None.

**Test.** `test_cp_sends_the_file_that_the_shell_would_open`.
