# A full offered folder refused a copy to another disk

- **Found by:** an independent check of [the order of copies](unanswered-copy-begins-anew.md).
- **How it showed:** A copy that replaced two files on an empty disk, mounted just below a full one, failed.
- **Cause:** A merge's pointer went lower only for lack of rights.
- **Fix:** After a full disk it goes to the next mount point on the way, at most two levels down. A restart looks in those.
- **Cost:** A hung mount there delays the agent's start by 10 s.
- **Tests:** `TestAMergeBelowAFullDiskIsMadeAndFoundAgain`, which needs the right to mount.
