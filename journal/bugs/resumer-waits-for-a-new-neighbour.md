# A host that resumes beside a new target of its site gains almost nothing

- **Found by:** an independent check of the operator's tools.
- **How it showed:** A copy of 120 MB at 80 Mbit/s to x/0 was interrupted at 90%, after 11.5 s. Run again to x/0 and x/1, it took x/0 10 to 12 s more, against 2 s alone. With 0.2.0 it took about 5 s. It costs only time.
- **Cause, from reading:** x/0 takes turns with x/1 (`wanted` in `internal/host/transfer/pick.go`), so it waits for x/1 to fetch half of its gaps. x/1 picks among all pieces, and [cannot see what x/0 kept](stale-pieces-fail-other-targets.md) until x/0 is whole. The trickle keeps x/0 from becoming `selfish`.
- **Fix:** None was tried. A host that resumes could ignore turns, and so be whole early and feed its neighbours. Several that resume at one site would then fetch some pieces twice.
- **Test:** `TestAReceiverThatResumesDoesNotWaitForANewNeighbour` in `internal/lab/sim` is expected to fail. At six times of starting, the last tenth took 10 to 19 s, against 3.3 s alone.
