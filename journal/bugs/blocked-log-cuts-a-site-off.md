# A blocked log cut a site off

**Found by** an independent check of disks and file systems.

**How it showed.** A relay's log was on a frozen disk, or in a full pipe, when its peer restarted. It never called that peer again. An agent with such a log let no job start.

**Cause.** Each goroutine wrote its own lines.

**Fix.** The four daemons log through a queue of 4,096 lines, which drops and counts what does not fit. An exit waits for it while it moves.

**Cost.** A daemon that is killed may lose the lines of its last instant. A Go program's own `slog` handler is still called directly.

**Test.** `TestADaemonNeverWaitsForItsLogAndCountsWhatItDrops`.
