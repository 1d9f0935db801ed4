# After a new authority, a job could not be launched again

- **Found by:** an independent check of the operator's tools.
- **How it showed:** The manual's steps were followed while relays kept an unfinished run. Its relaunch waited for a revision of the cluster file that no folder had.
- **Cause:** `braid init` began an empty directory at revision 1, whatever the given file said.
- **Fix:** It never goes below the given file's revision, in a restored directory either. The manual's steps now have an order, and carry over removed sites' ids and revocations. An original file has no revision, so the manual says not to use that.
- **Test:** `TestRevisionsGoOnFromThatOfTheFileThatIsGiven` and `TestAJobIsLaunchedAgainUnderANewAuthority`.
