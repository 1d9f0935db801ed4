# A site that died just after the meeting was waited for until the timeout

**Showed.** An independent check killed a rank between the sites' meeting and the joining of the world's job, inside `init_process_group`. The others waited for that
launch until the timeout, and its successor waited for them at the next meeting.

**Found by** an independent check.

**Cause.** The world's job is named after the launches that met, and a join waits for a host that has not come, whatever has become of it.

**Fix.** The first ranks stay in the meeting's job, and take a step in it twice a second until all have joined the world's. If one aborts they raise `JobLostError`, and tell their launch's other ranks through its store.
The death of any other rank ends its first rank too, as `torchrun` ends the whole launch.

**Cost.** At least one more step in `init_process_group`.

**Test.** `test_a_death_just_after_the_meeting_is_told`.
