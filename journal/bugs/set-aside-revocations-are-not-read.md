# A relay ignored its set-aside revocations if the main file was gone

- **Found by:** an independent check of the operator's tools.
- **How it showed:** After [a start with another authority's folder](wrong-folder-erases-revocations.md), the operator deleted that authority's list and kept the copy with a suffix. With its own folder, the relay admitted a key that only the copy revoked.
- **Cause:** The copies were read only if the main file differed from what the relay knew, and both were empty. In the same way, one unreadable file hid the others, and stopped the saving.
- **Fix:** Every pass reads every copy first. One that cannot be read is reported, and the rest goes on.
- **Cost:** The state directory is listed once a second, and each copy's signature is checked.
- **Test:** `TestListsThatWereSetAsideCountWhateverBecameOfTheMainFile` and `TestAnUnreadableListThatWasSetAsideHidesNoOtherAndStopsNoSaving` in `internal/sys/config`.
