# A test took a step that was already open for a new one

**Showed.** On a busy machine `TestAfterAPowerLossARelaunchStartsAndNoOldProcessCommits/fixed` said that an old process had committed a step which it began after
a relaunch had replaced it. With twelve copies at once, 54 runs of 360 failed.

**Found by** the project's own tests.

**Cause.** The test, which asked more than is promised. An earlier run "commits no step but one that *some host* had already begun"; the test went by each process's own time.
In all 54 failures the records of both old processes had the same shape: one had begun step 1 before it was suspended, and the other, which was still in its 20 ms of rest, began it on waking.
A site checks its name as soon as it hears that a step is open anywhere, so both checks had passed before the relaunch. Step 1 committed, and step 2 got `ErrReplaced` at both.
No run committed a second step, or one that neither had begun. Load only widens the gap between the two processes' beginnings.
The simulator's judge (`sim/history.go`) has always dated a step by its first host, and so rightly saw nothing.

**Wrong guesses.** A fence that was unsynced, or on too few disks; a restarted relay that vouched; a late `SIGSTOP`. Any of them would have shown a step that both began after waking.

**Not done: checking when a site's own last host begins.** That would pass the old test, and promise nothing more. Founders need fence only one site's relays, and that
may be the site which had begun. Nor can any check help a process that is suspended just after it has passed.

**Fix.** The trainers record each step's number, and with their error the step that was open. A commit fails the test unless one of them began that very step before waking.
Its timing, load and limits are the same. It passes 144 runs of 144 under load. With the check taken out of `naming.Keeper.Passed` it fails 6 of 6 runs of the elastic job and 1 of 6 of the
fixed one, where news of the fence often outruns the step.

**Later.** That verdict was wrong. [The product was fixed, and the test is as strict as it first was.](host-begins-after-a-relaunch.md)
