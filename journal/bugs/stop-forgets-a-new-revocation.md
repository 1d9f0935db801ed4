# A relay that was stopped just after it learnt a revocation did not save it

- **Found by:** an independent check of the operator's tools.
- **How it showed:** A relay learnt a revocation from a peer and cut the host off. Both relays got SIGTERM at once. The relay started while its peer was down, and admitted the key.
- **Cause:** It saved only on a tick, once a second. A site's only relay does not drain, so it was gone before the next.
- **Fix:** Each new revocation wakes the saver, which also makes a last pass once the relay's connections have closed.
- **Considered, and not built:** Saving before the key is refused. A hung disk would then keep a revoked key in. So a relay that is killed during the one write, or stopped while its disk hangs for 2 s, still depends on its peers and its own file.
- **Cost:** One more reading of the state directory at a stop.
- **Test:** `TestARelaySavesARevocationAsItLearnsItAndBeforeItStops` in `internal/run/node`.
