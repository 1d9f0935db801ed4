# A log under one of a copy's names failed the copy and emptied the folder

- **Found by:** an independent check of merges.
- **How it showed:** With a line appended to `train.log` every 50 ms, the folder was left with only the log.
- **Cause:** The logger made its file again while the name was free, which failed the merge. So did a line appended to the new file before the last check of sizes.
- **Fix:** The newcomer is moved aside and replaced, and an undo gives it back. Sizes are checked before the files move in, and only their presence afterwards.
- **Cost and limits:** One more look at each file. After a fault, [the old files are still kept apart](log-keeps-old-files-apart.md).
- **Test:** `TestALogUnderOneOfTheCopysNamesFailsNoCopy`.
