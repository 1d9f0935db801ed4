# A replaced host that never hears its spare can decide alone

**Showed.** By the model, with `SPLIT_LAN`, and by an independent check, with a rack that loses its uplink. In a job of two members, a first host is cut off from the other site and from its spare, but keeps a relay and is not paused for 10 s. The other site goes on with the spare. Then that site restarts, or is replaced in the same way, and the old host hears so while the spare reaches neither of them. It commits a step whose number has been used.

**Cause.** All that the old host sees is what it would see if the other had simply restarted, beside an idle spare. Only its having been away, which it has not, would tell the two apart.

**Open.** Between hosts with no disk no rule is both safe here and lets one of two go on beside an idle host. Waiting for every host of the site is safe with no timer (`ALL_ANSWER` in the model), but would hang each such job at the other's first restart.
A record of replacements at most of the site's relays would narrow it to relays that restart too; that was not tried. A job of three or five members never decides by half.

**Test.** `TestAHostThatCannotHearItsSpareNeverDecidesAlone`.
