# A replaced host that never hears its spare can decide alone

**Showed.** By the model, with `SPLIT_LAN`, and by an independent check. In a job of two members, a first host is cut off from the other site and from its spare, but does not know that it is away. The other site goes on with the spare. Then that site restarts, or is replaced in the same way, and the old host hears so while the spare reaches neither of them. It commits a step whose number has been used.

**Cause.** All that the old host sees is what it would see if the other had simply restarted, beside an idle spare. It relies on having heard any spare's 13 s of calls, and so on a timer.

**Open**, though narrowed. A spare now counts only while it is in touch with most of the site's relays, and a host with under half counts as away. So they share a relay, and no split of the site's network can cause it.
What is left takes relays that answer both hosts and yet lose every call between them, or a machine whose clock stood still while it was suspended.
An independent check found a third way: the successor runs as the *same* host, and is itself cut off when the old process returns to a restarted peer. There is then no other host to ask, and the old one gives its peer only 3 s to meet both. To wait for ever would stop every job of two at a long pause and a restart.
A job of three or five members never decides by half.

Two ways to do without the timer were weighed, and neither was built:

- Wait for every host of the site. The model shows that this is safe (`ALL_ANSWER`). But spares are idle, so each such job would hang at the other's first restart.
- Have most relays record a spare, and ask most relays before deciding. That is safe if only relays that have not restarted since are counted. It needs a new frame, and a host to know each relay's incarnation beforehand, so to be attached to most of them. And the restart of a site's only relay would stop the job for good. It is the next thing to try.

**Test.** `TestAHostThatCannotHearItsSpareNeverDecidesAlone`, `TestAnOldProcessWhoseSuccessorIsAwayNeverDecidesAlone`.
