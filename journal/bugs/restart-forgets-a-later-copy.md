# After a receiver's restart, a displaced sender replaced a later copy

This fix has been [replaced](unanswered-copy-begins-anew.md), since it failed copies that had no rival.

- **Found by:** reading what [an earlier fix](displaced-sender-replaces-a-later-copy.md) had left.
- **How it showed:** A sender was cut off midway, and another's copy to that name was confirmed. The receiver restarted. The first sender came back and replaced the confirmed file. Both exited with 0.
- **Cause:** Only the receiver's memory said which copies had been overtaken. We had excused that because the two calls overlap, but people delete a source once its copy is confirmed.
- **Fix:** A receiver tells the sender a hash of the identities of the files under the copy's names, and the sender gives that back when it tries again. A copy that the receiver has forgotten may replace only those files, or files that hold its own bytes, as after a death between commit and answer. A merge that was cut short is undone first, which brings back the same identities. The check is made in the commit's turn, since the later copy may succeed only after the restart. It also covers a copy that is no longer among the last 4,096.
- **Considered, and not built:** A record on the disk would stay in the offered folder. A time of beginning will not do: a later copy that resumes has older modification times, and an undo moves the old files' change times.
- **Cost:** One optional field in the invitation and in a report, and no more disk operations in a plain copy. A forgotten copy reads the destination once more if that has changed and has the copy's sizes. It cannot tell who wrote, so it also fails if a local program changed one of its names, or if inode numbers did not outlast the restart. Both ends need the fix. A sender that never heard the receiver's first answer [counts as beginning when it comes back](unanswered-copy-begins-anew.md).
- **Tests:** `TestADisplacedSenderDoesNotReplaceTheLaterCopyAfterARestart` fails without the fix. `TestAReceiverThatDiesAmidOrAfterItsRenamesOnlyDelaysACopy` guards against refusing too much.
