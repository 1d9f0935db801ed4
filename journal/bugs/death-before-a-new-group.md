# A rank that dies before it makes a group is waited for until the timeout

**Showed.** A rank died between `init_process_group` and `new_group`. The others, which were making that group, raised only at its timeout.

**Cause.** The same as [just after the meeting](death-after-the-meeting.md). The world's job knows of the death, but says so only in a step, and ranks outside the new group take none with them.

**Open.** The sites' first ranks could keep a stream to each other from the start, and give up a join when one ends. That has not been tried.

**Cost.** None.

**Test.** `test_a_death_before_a_new_group_is_told`, expected to fail.
