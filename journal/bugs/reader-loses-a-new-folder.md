# A new folder was emptied because its reader renamed a file

- **Found by:** an independent check of the fixes to copies.
- **How it showed:** A server renamed a marker as soon as the folder appeared. The copy failed, and deleted the shards.
- **Cause:** The check for a user who deletes the partial folder came after the folder had its name.
- **Fix:** The folder leaves the partial one for another hidden name, is checked there, and only then gets its own. That costs two more syncs.
- **Test:** `TestAReaderMayChangeANewFolderAsSoonAsItAppears`.
