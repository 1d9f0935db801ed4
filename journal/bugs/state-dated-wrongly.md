# A state that was shared late was dated wrongly

**Showed.** Suspected, and reproduced: a state that was written in the background came to a returning site as that after a later commit.

**Found by** the independent checks before this round; the holes in the second try (`stale_state_is_accepted`), by two independent testers of the core.

**Cause.** `ShareState` takes a state for the present one, and a caller had no way to give another date.

**Fix.** `ShareStateAfter` takes the date. It drops a state that comes too late, and says so. `ShareState` drops a state, and returns an error, if a step has committed since `StateWanted` last said so. [It cannot know more](../limits.md#beyond-any-fix).
The first try dated a state by the `StateWanted` that it answered. An independent check broke that twice: with two states on their way, and with a caller that passes over some requests. Only the caller knows the date.
The second forgot that a state had been wanted whenever `StateWanted` said no, so a caller that asked after every step, as it should, could still hand on a stale one. It also forgot when any other state was shared (`second_state_is_stale`). Now it never does.
An independent tester then suspected, rightly, that a sealed step counted before its caller had heard that it committed. Until then `StateWanted` is now false, and `ShareState` returns an error. Another showed that this must outlast the next `Begin` (`TestAStateIsNotDatedByAnUnheardStepThoughTheNextHasBegun`).

**Cost.** One more method, and `ShareState` has a result.

**Test.** `TestAStateThatIsSharedLateIsNotTakenForALaterOne`, `TestAStateThatWasWantedStepsAgoIsRefused`, `TestAskingMeanwhileDoesNotMakeAnOldStateNew`, `TestAStateIsNotDatedByASealedStepThatItsCallerHasYetToHearOf`.
