# A state that was shared late was dated wrongly

**Showed.** Suspected, and reproduced: a state that was written in the background came to a returning site as that after a later commit.

**Cause.** `ShareState` takes a state for the present one, and a caller had no way to give another date.

**Fix.** `ShareStateAfter` takes the date. It drops a state that comes too late, and says so. `ShareState` still cannot know that it has been given an old one.
The first try dated a state by the `StateWanted` that it answered. An independent check broke that twice: with two states on their way, and with a caller that passes over some requests. Only the caller knows the date.

**Cost.** One more method.

**Test.** `TestAStateThatIsSharedLateIsNotTakenForALaterOne`.
