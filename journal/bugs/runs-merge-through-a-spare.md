# Two runs of one name merged through an old spare

**Showed.** An independent check (`after_spare`). A second run began on other hosts, one of which had once been a spare of the first. It joined the first, and could take a free seat there: its gradients were then summed into the wrong model, with no error.

**Found by** an independent check.

**Cause.** Members go on calling every host that they have met, and a newcomer believed whoever called it.

**Fix.** A job is known by the hosts that were *listed* first at its sites, not by the machines that stood in for them. A host believes another job's notice only if it comes from a host that it was given, or the two share such a listed host. To any other it answers that it has no such job.

**Cost.** One byte for each seat. [Runs that share one listed first host were parted later](runs-merge-through-a-mended-host.md).

**Test.** `TestARunOnAnOldSpareIsAnotherJob`.
