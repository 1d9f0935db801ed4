# A wall clock that stepped back made a waiting copy look later

- **Found by:** an independent check of [the order of copies](unanswered-copy-begins-anew.md).
- **How it showed:** It was found by reading. In a test, a command that had waited a minute for its agent counted as new.
- **Cause:** The command told its agent its start only on the wall clock.
- **Fix:** It tells the time since the boot too, and the longer wait counts. At first the clock's name held the time namespace's offsets, which left a command in another namespace only the wall clock. The offset is now subtracted, so all processes of one boot read one clock.
- **Cost:** Two optional fields in the agent's protocol.
- **Tests:** `TestAWallClockThatStepsBackMakesNoCommandLater`, `TestACommandInAnotherTimeNamespaceHasItsAgentsClock`.
