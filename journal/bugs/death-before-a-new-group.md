# A rank that died before it made a group was waited for until the timeout

**Showed.** A rank died between `init_process_group` and `new_group`. The others, which were making that group, raised only at its timeout.

**Cause.** The same as [just after the meeting](death-after-the-meeting.md). The world's job knows of the death, but says so only in a step, and ranks outside the new group take none with them.

**Fix.** The dead rank's agent aborts the world's next step, and every other agent hears of that though no rank has begun it. A rank that is joining a group asks its agent twice a second, with a second `hello`, which any release
answers harmlessly. It raises `JobLostError` if a rank has died, or one of the group's has left. A rank outside the group may leave.
An independent check killed the agent too, and started it again, which announces nothing. So a rank that waits also dials the ports of the group's ranks, one at each site every two seconds.
The first call from another thread, as by `dcp.async_save`, joins a job too, and is watched in the same way.
A step announces only the world's first departure. If that was a goodbye, the agent of a rank that dies later tells each host directly, on the agents' own port.

**Tried.** Having each death abort a step of its own passes the test. It was taken out: at the end of a run that
step may have no majority left, and the dead rank's agent would wait for one.

**Cost.** A death is told after about 3 s; after 5 s if only a dial shows it, and up to 10 s more where the agent has just started. One more field in the agent's protocol, and `Job.LastAbort` in Go.
After a goodbye, a dead rank's agent stays up to 5 s for hosts that do not answer. One that is cut off for all that time is not told, and waits until the timeout.

**Test.** `test_a_death_before_a_new_group_is_told`, `test_a_death_before_another_threads_first_call_is_told`, `test_a_member_that_leaves_before_a_new_group_is_not_waited_for`, `test_a_death_after_a_goodbye_is_told`, `test_a_death_after_a_goodbye_is_told_though_its_agent_ends`.

**Found by** an independent attempt to break the fix of [a death just after the meeting](death-after-the-meeting.md).
