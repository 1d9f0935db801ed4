/*
 * One round of an elastic job of two members, whose delegates may be wrongly believed dead (alone.go
 * in the parent package). elastic.pml has the Paxos, and takes it that a delegate which has gone has stopped.
 *
 * Here either delegate may at any time set out to decide alone, rightly or not. Each site has a panel of two relays, and
 * any of them may restart, and forget, at any time. A question that is lost or late is one that is not yet asked. There are no clocks.
 *
 * Checked: they do not both decide.
 *
 * Three switches plant bugs. NO_VOUCHING trusts a relay that was first heard of after the other's claim.
 * ONE_PASS takes the answers to the claim for the second question's. HALF_OF_BOTH needs only half of the other site's relays.
 */

/* Sets of relays are bits: 0 and 1 are the first site's, 2 and 3 the second's. */
byte keeps[2];   /* those that keep a delegate's claim */
byte trusted[2]; /* those whose present life the other has vouched for */
byte written[2], read[2];
bit claimed[2], alone[2];

#define me    _pid
#define other (1 - _pid)
#define at(set, site) ((set) >> 2 * (site) & 3)
#define halfOfOwn(set) (at(set, me) != 0)

#ifdef HALF_OF_BOTH
#define mostOfOthers(set) (at(set, other) != 0)
#else
#define mostOfOthers(set) (at(set, other) == 3)
#endif

#define recorded (halfOfOwn(written[me]) && mostOfOthers(written[me]))

#ifdef NO_VOUCHING
#define vouches true
#else
#define vouches !claimed[other]
#endif

#ifdef ONE_PASS
#define second true
#else
#define second recorded
#endif

/* A relay that keeps the other's claim says so, and the delegate that hears that stops. That only takes runs away. */
#define RELAY(r) \
	:: d_step { vouches -> trusted[me] = trusted[me] | r } \
	:: d_step { claimed[me] && !(keeps[other] & r) -> \
		read[me] = read[me] | (second -> trusted[me] & r : 0); \
		keeps[me] = keeps[me] | r; written[me] = written[me] | r } \
	:: d_step { keeps[0] = keeps[0] & ~r; keeps[1] = keeps[1] & ~r; trusted[0] = trusted[0] & ~r; trusted[1] = trusted[1] & ~r }

active [2] proctype delegate() {
end:	do
	:: claimed[me] = 1
	RELAY(1) RELAY(2) RELAY(4) RELAY(8)
	:: d_step { recorded && (halfOfOwn(read[me]) || mostOfOthers(read[me])) -> alone[me] = 1; assert(!alone[other]) }
	od
}
