# A target whose disk hung was waited for without end

**Showed.** `--patience 5s` still waited after a minute, and named nobody.

**Found by** an independent check of disks.

**Cause.** Reports came on a timer, and each renewed the patience.

**Fix.** A report says how long operations on the disk have waited with none ending. The sender gives up when that passes its patience. Large files are synced 4 MiB at a time, so that a slow disk is seen to move.

**Tried.** Watching the bytes held was considered. They also stand still while a copy gives way to steps, or its source is read again.

**Cost.** A single sync that takes longer than the patience now fails a copy, which can be resumed.

**Test.** `test_cp_names_a_target_whose_disk_hangs`.
