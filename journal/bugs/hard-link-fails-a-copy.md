# A new hard link to a source failed its copy

**Showed.** The file was said to have "changed".

**Found by** an independent check of disks.

**Cause.** A file's stamp had its ctime.

**Fix.** It no longer has. [The second reading](copy-of-a-changed-source.md) finds a write whose time was set back. A resumed copy whose kept pieces prove to be of another version begins again by itself.

**Cost.** None.

**Test.** `TestANewHardLinkIsNoChange`, and `TestACopyBeginsAgainIfWhatWasKeptIsOfAnotherVersion`.
