# An abandoned copy's stale pieces failed the next copy at other hosts

- **Found by:** an independent check of the operator's tools.
- **How it showed:** A copy to x was interrupted. The source was rewritten in place with the same size and time. A copy to x and y then failed with "the data changed while it was being sent". No wrong data was stored.
- **Cause:** Since [the stamp lost its ctime](hard-link-fails-a-copy.md), x resumed, and passed its old pieces to y. Only a receiver that has resumed begins again when its digest is wrong, and x's new try could take the same pieces back from y.
- **Fix:** A receiver tells its peers only of pieces that came in this try, until the origin's digest has vouched for the whole. So stale pieces stay with the host that kept them, which begins again. The receivers of a site compare their progress without what they kept.
- **Considered, and not built:** The ctime in the stamp that decides a resumption. A store to a mapping need not move it, and a new link would lose all that was kept. A hash from the origin for each kept piece would avoid the cost below, but needs a new message.
- **Cost:** Receivers that resume with different pieces no longer fill each other's gaps with them. An older receiver still passes its own on. No message changes its form.
- **Test:** `TestWhatOneReceiverKeptOfAnotherVersionFailsNoOther` in `internal/lab/sim`. Seven of its eight draws fail without the fix.

In the simulator, with 24 MB for two sites, where a host that resumes has a random half. Seconds before and after the fix:

| Who resumes | 1 host a site | 2 | 4 |
| --- | --- | --- | --- |
| one host | 6.6, 6.7 | 6.7, 7.1 | 7.1, 7.6 |
| all, with the same half | 3.7, 3.7 | 3.9, 3.9 | 4.1, 4.1 |
| all, each with its own half | 3.5, 5.1 | 1.9, 7.3 | 0.8, 8.5 |
