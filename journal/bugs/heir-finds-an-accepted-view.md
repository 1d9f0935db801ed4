# An elastic job was lost if its last first host died just as its next view was accepted

**Showed.** In the simulator. One member's first host restarted, and the other's died after some relay had accepted the view that left the first out. All got `ErrJobLost`, though every part had a host that lived.

**Found by** a review of the rules for revivals.

**Cause.** An heir reads the notes of the view that it knows. Of an accepted successor it could not tell whether a step had committed there, and gave up.

**Fix.** A site votes in a view only on the word of a voter that has stored it. So a view is *idle* if each of its voters took the fence in its listed life before it had stored that view (`ending.idle`); for a sole member, every relay of its site must have.
An heir passes an idle view that holds no commit beyond its own. If that view has passed over an era of step numbers, the heir passes over two.

**Tried,** on paper. To read the successor's notes would replace those of the present view, which other heirs need. To finish the ballot would have a site without a seat propose, which [is not safe](left-out-site-gives-up-its-state.md).

**Limits.** The job is still given up if the accepted view holds a commit that no living host has heard of, or if one of its voters has restarted or misses the fence.

**Test.** `TestAJobOutlivesItsLastFirstHostAsItsNextViewIsAccepted` in the simulator, and `TestAJobOutlivesALastFirstHostThatDiesAsItsNextViewIsAccepted`.
`TestAJobIsNotRevivedFromBeforeACommitInAViewThatSeemsOnlyAccepted` fails if every successor is taken for idle.
`TestAJobOutlivesALastFirstHostAndAVoterOfTheViewThatWasAccepted` is expected to fail.
