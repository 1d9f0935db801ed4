# A state that was shared late was dated wrongly

**Showed.** Suspected, and reproduced: a state that was written in the background came to a returning site as that after a later commit.

**Cause.** `ShareState` dated it when it was called.

**Fix.** It has the date of the `StateWanted` that it answers, and is dropped if that has passed. The site then asks again.

**Cost.** A caller that ignores one request loses its next state too.

**Test.** `TestAStateThatIsSharedLateIsNotTakenForALaterOne`.
