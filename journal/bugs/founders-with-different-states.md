# Founders in Go and NumPy trained different models

**Showed.** Sites that began with different states summed their gradients for the whole run, with no error.

**Found by** an independent reading of the manual.

**Cause.** Braid saw a state only when a site was catching up.

**Fix.** The state is also wanted after the first commit, so the manual's loop shares it unchanged. Each host serves its hash and fetches its peers'. One that finds a difference begins no more steps.

**Turned down, or guessed wrongly.** Adding the hash to the second step's digest would stop that very step, but cannot tell a site that has shared nothing from one that differs. Making all but one founder fetch the state would leave the first steps too few sites.

**Cost.** One more state to write, and a small fetch for each pair of peers. Steps that begin within a round trip still commit. A caller that shares nothing at that moment, or a node of an earlier version, is not compared. Equal states must have equal bytes.

**Test.** `TestFoundersWithDifferentStatesAreRefused` and `test_founders_with_different_states_are_refused`.
