# A replaced host that never hears its spare can decide alone

**Showed.** By the model, with `SPLIT_LAN`, and by an independent check. In a job of two members, a first host is cut off from the other site and from its spare, but keeps half of its relays and is not paused for 10 s. The other site goes on with the spare. Then that site restarts, or is replaced in the same way, and the old host hears so while the spare reaches neither of them. It commits a step whose number has been used.

**Cause.** All that the old host sees is what it would see if the other had simply restarted, beside an idle spare. Only its having been away, which it has not, would tell the two apart.

**Open.** Between hosts with no disk no rule is both safe here and lets one of two go on beside an idle host. Waiting for every host of the site is safe with no timer (`ALL_ANSWER` in the model), but would hang each such job at the other's first restart.
Counting the loss of most relays as being away took out the likeliest case, a rack that loses its uplink. A record of replacements at most of the site's relays would narrow it to relays that restart too; that was not tried. A job of three or five members never decides by half.

**Test.** `TestAHostThatCannotHearItsSpareNeverDecidesAlone`.
