# An elastic job was revived from before a commit, on a panel that no other relay knew

**Showed.** Among the state machines, in virtual time; not on real processes. A sole member's only voter fell silent as another relay started. The member moved its panel there, no other site stored the move, and a step committed.
Its hosts and the new relay then died, and the old voter was heard again. Another site revived the job without that step.

**Found by** reading the rules for revivals, to see when a view can have had no vote.

**Cause.** Founders may go on without one of a small job's witnesses, since three must have a panel before it chooses a successor. But it could commit with fewer. The heir read the old voter's notes, and found none.

**Fix.** An elastic run drops a panel only once one of its voters' relays has the move, or three witnesses have (`Keeper.DropWait`). Until then a commit needs a note on both panels. So an heir finds either the move or the note.

**Cost.** A job on one or two sites whose voters all fall silent before they are told of their successors commits nothing until three witnesses have the move, and names those that lack it. Any move that keeps a relay is as before.

**Tried.** The first form also stopped a job in a cluster of one site that had lost five of six relays. No other site can have its state, so the rule does not apply there.

**Tried,** on paper. An heir could wait for every relay of the member's site. That waits for any that has long been dead, and still misses the commit if the new one comes back with an empty disk.

**Test.** `TestAJobIsNotRevivedFromBeforeACommitOnAPanelThatNoOtherRelayKnows`.
