# An elastic job waits for relays that it once did without

**Showed.** On real processes (`two_one_relay`, `sole_one_relay`, `relaunch_one_relay`, `found_one_relay`). All passed before [relays became witnesses](spare-beyond-a-split-lan.md). [Two more waits are gone](no-founding-while-a-site-is-down.md).

- A sole member with under half of its site's relays commits nothing, and takes no site back. One of two becomes such a member whenever the other restarts.
- Nor does one whose only relay has restarted, while half of the relays of another site of the cluster are silent.
- No job is founded at a site of one relay while it can reach no other site of the cluster; nor, after a crash, without half of the relays of each site that the last run had and this has not.
- No job is founded at a site with under half of its relays; nor with just half, by a spare or after a crash of the last run of that name; nor, [after a sole member's crash](relays-forget-a-successor.md), without one that it counted on.

The job, or `Join`'s error, names the relays. Starting them ends the wait, and so does taking them out of the cluster file; but in the second case, restarting them or taking their site out [loses the job](sole-member-loses-every-relay.md). While a job waits to be founded, `braid status` shows only what is down.

**Found by** an independent attempt to break that fix.

**Cause.** The silent relays may be beside a successor or a predecessor. The old behaviour gave two jobs there, so the wait is kept.

**Why it stayed open.** Where they all fall silent at once, [there is no way round](../limits.md#beyond-any-fix). Two ways to do with fewer, as they die one by one, were worked out and not built.
A sole member could go on with its panel alone. But the dead relays may start again out of its reach, knowing nothing, and a founder beside them would commit at the same time: a wait would become a wrong answer.
A founder could do with the panel of any last mark. But then no member's panel may move without its old relays' word, so jobs that have a state would be lost more often, to spare a wait to one that has none.
Other sites' relays could be the witnesses in both cases, where they can be reached.

**Fix.** A panel follows the relays that are alive, and a step needs one of them. The wrong answer that was feared is kept out by the founders, who need [every relay of one site](../names.md).
The waits that are left take relays and hosts that fail together, and [cannot be avoided](../limits.md#beyond-any-fix).

**Test.** `TestASoleMemberGoesOnAsItsRelaysDieInTurn`, `TestARunIsFoundedAgainBesideARelayThatIsLongDead`.
