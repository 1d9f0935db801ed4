# A history that was folded across a reboot let an earlier copy win

- **Found by:** an independent check of [the order of copies](unanswered-copy-begins-anew.md).
- **How it showed:** A folder had a file from before the receiver's reboot. After 65 more copies, one that had waited replaced a later one's file.
- **Cause:** The fold of two boots' marks had no span on the present clock, so all of it counted as older than the reboot.
- **Fix:** Such a fold ends at the newer mark, or at the receiver's start if that is later.
- **Cost:** None known.
- **Tests:** `TestAFoldOfTwoBootsKeepsTheOrder`.
