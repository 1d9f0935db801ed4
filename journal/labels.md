# Labels go in the votes, and causes have types

**The problem.** The PyTorch client must know that all ranks are at the same iteration, and `Step.Label` could not tell it. A label was hashed into
the site's digest, with terms that cancelled if the site's hosts agreed. Only sites' digests are compared, so it did nothing in a job of one site. It was
skipped in elastic jobs. A difference came out as `Diverged`, like a failing machine, and no reason could show a label that had been added up. The agent also
used the one call for itself.

**The choice.** A vote has the label beside its digest. A delegate compares its hosts', and never votes if they differ; the sites' are compared where digests are.
So there is no new message and no new delay: two bytes for a step with no label, and at most 146. A label of 72 bytes or more travels as its first 37 and a 128-bit hash,
so that two fit a reason's 200 bytes. A replayed step is compared with the label that the members kept.

| Not built | Why |
| --- | --- |
| a small all-reduce of the labels, as the client's prototype had | it compares a rank only with its own group, and adds an operation for each rank to every step |
| only a hash in the vote | the error could not show what differed |
| the agent's and its client's texts joined in one label | when an agent dies while it splits a step, its own labels may rightly differ, and the step is tried again. A client ends the job on a difference, and could have told the two apart only by reading the reason |

So a vote has two texts: the agent's *purpose*, whose difference is a `Mismatch`, and the caller's *label*, whose difference is `Mislabelled`.
Two rules that stood in for labels at one site have gone: the roll call's asking every host for its ticket, and the abort when a splitting agent vanished.

**Causes.** Seven pieces of code read an error's text. A will, or more than six different aborts in a row, keeps only the cause, so a pause or a departure could then pass for
an ordinary abort. The texts became `Left`, `Paused`, `Ended`, `Announced`, `Forgotten` and `ErrSettings`; the seventh was that roll call's. `Abort(Finished)` still works, as a name for `Ended`.
The callers' causes used to tie, and whichever came first won. They now have an order, with the final one first.
