# The ends of a chain of slow links had no path

**Showed.** `slow_chain`, `no_path_along_slow_chain`.

**Found by** the independent checks before this round.

**Cause.** A row aged a second at each site, and had expired when it arrived. A job's states, repeated every 50 ms, also filled such links.

**Fix.** With no fresh path, a host uses the links last known. Where the chain has really broken, a younger row says so. On a slow path only the latest state is sent, every 20 ms to 1 s (`transport/post.go`).

**Cost.** A step of six sites along 10 kB/s takes about a minute.

**Test.** `TestTheEndsOfAChainOfSlowLinksHaveAPath`, `TestAStepCommitsAlongAChainOfSlowLinks`.
