# A site with an older package crashed the others without a reason

**Found by** an independent check of upgrades.

**How it showed.** One trainer kept 0.1.0's package. The upgraded site died with `zlib.error`.

**Cause.** The message in which sites meet had changed.

**Fix.** A message that cannot be read raises a `BraidError` that names its site, and says to install one release everywhere. The meeting sends only bytes: once lone arrays were compared by type, its step no longer matched an older package's, and was retried until the timeout.

**Cost.** None. The older site's own error cannot be changed.

**Test.** `test_a_site_with_an_older_package_is_named`.
