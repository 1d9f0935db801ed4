# The steps for an upgrade from 0.2.0 lost a job on one site

**Found by** an independent check of the operator's tools.

**How it showed.** A NumPy job ran on two hosts of one site. The relays were upgraded, and then one agent. The other host got `JobLostError`.

**Cause.** [A limit of 0.2.0](most-first-hosts-restart.md), which loses that job at such a restart with no upgrade too. Its first host tells of a commit without leaving a note, and a job on one site has no other first host.
The host that then calls the job lost still runs 0.2.0. The new process has no memory of the step, and new relays were never told of it, so anything that they said would be a guess.

**Fix.** None in the code. The manual and the changelog say to stop such a job at a checkpoint.

**Cost.** One launch, for that kind of job.

**Checked** on real processes, against a build of ba4460d8. No test in the project builds that.

| Job | First agent replaced |
| --- | --- |
| One site | Lost in 9 of 9 runs. With the new release throughout it went on in 6 of 6 |
| One site, `rejoin=False`, with the relays still old | Went on in 3 of 3 |
| Two sites | Went on in 3 of 3, and past the second agent too |
| Two sites, `rejoin=False`, with the relays still old | Went on in 1 of 1 |

**Closed** by [one protocol](../one-protocol.md): hosts of 0.2.0 are now refused, and every job is stopped for that upgrade.
