# A relaunch waited for a revision of the cluster file that it did not need, or could not get

**Found by** independent checks of the core and of the operator's tools, on real processes.

**Showed.** A founder lacked a file that had changed only a cap, and waited for it. After a new authority, every founder waited for a revision that no node had.

**Cause.** Founders wanted a file as new as the last run's view. And `braid init` began again at revision 1 in an empty directory, though the relays kept their runs.

**Fix.** An older file will do if a relay has shown that one as new lists the same relays. `init` keeps the revision of the file that it is given.

**Test.** `TestARelaunchNeedsNoNewerFileThatListsTheSameRelays` and `TestANewAuthorityKeepsTheRevisionOfTheFileThatItIsGiven`.
