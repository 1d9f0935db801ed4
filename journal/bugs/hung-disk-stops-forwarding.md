# A relay froze when a read of its disk hung

**Found by** an independent check of disks and file systems.

**How it showed.** The kernel reclaimed the pages of a relay's file, its disk stopped answering, and a host ended. No step committed for the 25 s of the hang.

**Cause.** bbolt reads through a mapping. A page fault keeps its Go processor, and holds up the next collection. Each second's inspection of the disk also ran, with no limit, on the goroutine that answers hosts.

**Fix.** The pages in use are locked in memory. Where the limit forbids that, a system call faults them in before each transaction. The inspection is given up after 2 s, as a write is.

**Cost.** The file counts in the relay's memory: 6 MB after 100,000 jobs. An unlocked page could still be reclaimed in the instant before it is read. [A disk that hangs as the relay starts](hung-reads-stop-launches.md) is still waited for.

**Test.** `TestEveryPageThatIsInUseIsLockedInMemory`, `TestAnInspectionThatHangsHoldsUpNoAnswer`.

**Set aside.** bbolt's own `Mlock`, which fails writes beyond the limit. More processors only put the freeze off until the next collection.
