# Under a newer sender, a target of 0.2.0 fails other targets with stale pieces

- **Found by:** an independent check of the operator's tools.
- **How it showed:** As in [the bug that it is left from](stale-pieces-fail-other-targets.md), with 0.2.0 only at the host that resumes. The copy fails with "the data changed while it was being sent", at upgraded hosts too. No wrong data is stored. With 0.2.0 at every host it passes.
- **Cause, from reading:** The newer sender's stamp lacks the ctime, so the old target resumes, and tells its peers of what it kept.
- **Fix:** None was tried. Upgrade that host, or delete its `.braid-partial-*` folder before the copy.
- **Test:** None, since it needs a build of 0.2.0.
- **Closed** by [one protocol](../one-protocol.md): a target of 0.2.0 is now refused.
