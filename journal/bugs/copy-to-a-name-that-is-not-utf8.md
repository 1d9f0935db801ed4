# A destination that was not UTF-8 was renamed

**Showed.** Two names in Latin-1 both landed on a third, with exit 0.

**Found by** an independent check of disks.

**Cause.** JSON replaced the bytes before the agent checked them.

**Fix.** The command checks first.

**Cost.** None.

**Test.** `test_cp_sends_the_file_that_the_shell_would_open`.
