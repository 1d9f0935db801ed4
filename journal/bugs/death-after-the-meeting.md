# A site that dies just after the meeting is waited for until the timeout

**Showed.** An independent check killed a rank between the sites' meeting and the joining of the world's job, inside `init_process_group`. The others waited for that
launch until the timeout, and its successor waited for them at the next meeting.

**Cause.** The world's job is named after the launches that met, and a join waits for a host that has not come, whatever has become of it.

**Open.** The first ranks could keep the meeting's job until all have joined the world's, and raise if a step of it aborts. That has not been tried.

**Cost.** None.

**Test.** `test_a_death_just_after_the_meeting_is_told`, expected to fail.
