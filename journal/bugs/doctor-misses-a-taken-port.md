# `doctor` passed a node whose port another program had

**Found by** an independent check of the operator's tools.

**How it showed.** Another program had a relay's UDP or TCP port, or the controller's admin port. `doctor` exited with 0, and the node with "address already in use".
Reading each start found more: a step log that is a link or a folder passed, and a host's taken admin port or impossible `socket` was only a warning.

**Cause.** It never tried a relay's own ports. It took any holder of the TCP one for the relay, and any controller for running.

**Fix.** It binds all that a start binds, at once. It excuses a failure only if the holder answers as that node: a relay by its certificate, and an admin port by the name in its metrics.
The step log is judged by the function that opens it. A host is judged by its node file, unless it is running, and so may have been given flags.
A port that the doctor's user may not bind is a warning, since the node's may.

**What it cannot know.** The flags of an agent that has not started, and whether a running host's tunnel port is its own, since a call would reach the destination.

**Cost.** A paused relay or controller fails, as it does not answer. A silent holder delays `doctor` by 4 s for each call.

**Test.** `TestDoctorFailsExactlyTheNodesThatCannotStart` runs `doctor`, the node, and `doctor` again, as processes. Eleven of its sixteen cases failed before. `TestDoctorPassesAnAgentThatRunsWithOtherFlags`.
