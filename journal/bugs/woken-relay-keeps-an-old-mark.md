# A relay that slept through a host's restart was of no use to it

**Showed.** `woken_relay_keeps_old_mark`. The host later became the sole member. When the site's other relay died it waited for ever, and when that was taken out of the cluster file it got `ErrReplaced`.

**Found by** an independent tester of the Go library.

**Cause.** A sole member never wrote over another's mark, even an earlier one, and took any other for a successor's.

**Fix.** It writes over a mark that is known to be earlier: one no higher than it saw when it made its own, or a lower one at a relay whose life has been vouched for. Neither stops it.

**Cost.** None that is known.

**Test.** `TestARelayThatSleptThroughARestartServesTheNextSoleMember`.
