# An old process that woke took its mark back, and the rightful sole member stopped

**Showed.** `woken_process_takes_the_mark`. One of two members freezes and is replaced, and the other closes. When the old process woke, its successor got `ErrReplaced`, with the job's only state.

**Found by** an independent tester of the Go library.

**Cause.** A delegate that hears most members puts its mark above any other. One that wakes reads the notices that have waited in its socket.

**Fix.** It does so only once most members have acknowledged an epoch that it began on hearing of the other mark.

**Cost.** One wide-area round trip, before a member displaces a stray mark.

**Test.** `TestAnOldProcessThatHearsOldNoticesLeavesItsSuccessorsMark`.
