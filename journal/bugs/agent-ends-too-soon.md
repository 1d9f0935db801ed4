# An agent ended before the other sites had what it owed them

**Showed.** `last_send_is_lost`, `outage_at_the_last_step`, `agent_ends_before_others_have_heard` and `closed_endpoint_leaves_reader_hanging`. With an
outage of 12 s at the end of a script, a finished send was dropped and its sender exited with 0, or a site waited out its timeout for the last
outcome. A reader whose data was given up was never told. Reading found two more: what a rank had written to its socket, and the stream had not yet
taken, was dropped with a clean end; and the death of the agent's own command reached the other sites only at their timeout.

**Found by** the independent checks before this round.

**Cause.** The endpoint was closed 5 s after the command, whatever it owed, and the error was discarded. It could not have waited longer, since it had
no way to know when it might stop: a closed job hears nothing, and a peer that has ended is as silent as one that is cut off.

**Fix.** A job that closes sends each host that may be in doubt a reliable message, which that host refuses until it knows the outcome.
`Endpoint.Shutdown` waits for those and for closed streams, but not for [a process that has ended](killed-forwarder-never-resets.md). If it gives up
it resets what is left, and its error names the hosts. `Close` is that with a limit of 5 s.

The agent first clears its command's ranks away, and drains their sockets. It then stays for up to the longest timeout that a rank has named, counted
for each host from when that was last heard, so a script that has timed out does not wait twice. It logs whom it waits for, and fails if it gives up.
The chart and the systemd unit allow it that long, and the Slurm script turns `WaitTime` off.

An independent check found the same loss in tunnels: a forwarder that stopped reset connections whose programs had written and closed. It now sends
what is in their sockets first, and the endpoint owes that (`test_what_an_agents_command_wrote_last_outlasts_an_outage`).

**Cost.** In an outage a site's machines are held until it ends, or for the timeout. If a site loses every relay just after it has heard the outcome,
the others cannot know that, wait, and exit with an error. `Close` now also returns an error for an outcome that it could not deliver.
One new kind of
collective message, and one new call.

**Test.** `python/tests/test_last_step.py` and `test_last_send.py`; `TestAnEndpointThatEndsDeliversAClosedStreamOrBreaksIt` in `internal/run/apitest`;
`TestAnOutcomeIsOwedUntilItIsHeardHoweverManyJobsCloseSince` in `internal/host/endpoint`.
