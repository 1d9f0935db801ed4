# A merge's undo deleted another program's folders

**Showed.** A trainer made `step-9` while a copy was bringing a folder of that name. The copy failed, and the trainer's files were gone.

**Found by** an independent check of copies.

**Cause.** The undo deleted whatever had a name that the copy had meant to make. Taking back a single new folder had the same mistake.

**Fix.** The copy goes into such a folder. An undo takes out only files with the identity that was recorded, looks at each again once it is out, and removes a folder only if it is empty.

**Test.** `TestACopyJoinsAFolderThatAnotherProgramMakesMeanwhile`, `TestANewFolderThatIsTakenBackLeavesAnotherProgramsFile` and `TestDrawnMergesLoseNothingOfAnotherProgram`.
