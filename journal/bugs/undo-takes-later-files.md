# A merge that failed moved away files that others had just written

- **Found by:** an independent check of merges.
- **How it showed:** A trainer renamed its checkpoint into place during a merge, and 990 of its 1,000 files ended in `.braid-kept-*`. So did a file of a later, confirmed copy that came through a link.
- **Cause:** `moveOut` never compared what it moved with the record, and the undo kept all of it apart as old.
- **Fix:** A merge stops at the first file that it takes from a folder that has been replaced. An undo gives back every file that differs from the record before it keeps the rest apart.
- **Cost and limits:** A merge that succeeds replaces such files, even those of a copy that was confirmed meanwhile by another path: turns still compare paths as text.
- **Test:** `TestAFolderThatIsRenamedIntoPlaceDuringAMergeStaysWhole`, `TestAMergeThatFailsGivesBackALaterCopysFiles`.
