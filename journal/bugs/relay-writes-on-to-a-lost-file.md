# A relay never saved again once its file had lost its path

**Found by** independent checks of the operator's tools, and of disks.

**How it showed.** A running relay's state directory was made again, or its volume mounted again. It wrote on to the old file, or failed for ever, and a restart lost all since.

**Cause.** The store took an open file for the one at its path. A read-only one was also reopened by its path with no check, and so could have become an older file within one life.

**Fix.** Each commit, and the inspection of each second, compares the two. If they differ, the open file is copied to the path from memory, and whatever was there is set aside. Until then nothing counts as saved. A file whose last transaction is older than one that was seen counts as damaged.

**Cost.** One `stat` a commit. A relay that starts before its volume is mounted goes on with what it has learnt since, and the volume's file becomes `NAME.replaced`.

**Test.** `TestWhatIsSavedIsAtThePathWhateverHappensToThat`, which is drawn, and `TestAnOlderFileThatIsCopiedOverTheOpenOneIsNotAnsweredFrom`.

**Set aside.** Reopening by the path, as a new life. One remount of shared storage would then give several relays old or empty disks at once.
