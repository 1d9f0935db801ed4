/*
 * One round of an elastic job of two members, whose delegates may be wrongly believed dead (alone.go
 * in the parent package). elastic.pml has the Paxos, and takes it that a delegate which has gone has stopped.
 *
 * Here either delegate may at any time set out to decide alone, rightly or not. Each site has a panel of two relays, and
 * any of them may restart, and forget, at any time. A question that is lost or late is one that is not yet asked. There are no clocks.
 *
 * Checked: they do not both decide.
 *
 * Four switches plant bugs. NO_VOUCHING trusts a relay that was first heard of after the other's claim. ONE_PASS reads the relays
 * before the claim is recorded. HALF_OF_BOTH needs only half of the other site's. IN_TURN does not need those to keep it at one moment.
 */

/* Sets of relays are bits: 0 and 1 are the first site's, 2 and 3 the second's. */
byte keeps[2];        /* those that keep a delegate's claim */
byte trusted[2] = 15; /* those whose present life has been vouched for */
byte heard[2];        /* its own that have not, in the lives that it knew when it last asked */
byte read[2];         /* of the other's */
bit claimed[2], near[2], far[2], alone[2];

#define me    _pid
#define other (1 - _pid)
#define own   (3 << 2 * me)
#define at(set, site) ((set) >> 2 * (site) & 3)
#define halfOfOwn(set) (at(set, me) != 0)

#ifdef HALF_OF_BOTH
#define mostOfOthers(set) (at(set, other) != 0)
#else
#define mostOfOthers(set) (at(set, other) == 3)
#endif

#ifdef IN_TURN
byte written[2];
#define write(r) keeps[me] = keeps[me] | r; written[me] = written[me] | r
#else
#define written keeps
#define write(r) keeps[me] = keeps[me] | r
#endif

#define recorded (near[me] && far[me])

#ifdef NO_VOUCHING
#define vouchesFor(who) true
#else
#define vouchesFor(who) !claimed[1 - who]
#endif

#ifdef ONE_PASS
#define second claimed[me]
#else
#define second recorded
#endif

#define clear(r) (trusted[me] & ~keeps[other] & r)
#define decide   alone[me] = 1; assert(!alone[other]); read[me] = 0; trusted[me] = 0; heard[me] = 0

/* To trust more only adds runs, so a life is vouched for at once if it can be. */
#define restart(who, r) \
	keeps[who] = keeps[who] & ~r; heard[who] = heard[who] & ~r; \
	trusted[who] = (vouchesFor(who) && !alone[who] -> 15 : trusted[who] & ~r)

#define RELAY(r) \
	:: d_step { clear(r) & own -> trusted[me] = trusted[me] | heard[me]; heard[me] = 0 } \
	:: d_step { claimed[me] && !recorded -> write(r) } \
	:: d_step { second && (clear(r) & ~own) -> read[me] = read[me] | r } \
	:: d_step { second && (clear(r) & own) -> ownAnswer }
#define RESTART(r) :: d_step { r & own -> restart(0, r); restart(1, r) }

/* A claim that is repeated once it is recorded could only stop the other. One answer of two is half. */
#ifdef ONE_PASS
#define ownAnswer read[me] = read[me] | own
#else
#define ownAnswer decide
#endif

active [2] proctype delegate() {
end:	do
	:: claimed[me] = 1
	:: d_step { trusted[me] & own -> heard[me] = own & ~trusted[me] }
	RELAY(1) RELAY(2) RELAY(4) RELAY(8)
	RESTART(1) RESTART(2) RESTART(4) RESTART(8)
	:: d_step { halfOfOwn(written[me]) -> near[me] = 1 }
	:: d_step { mostOfOthers(written[me]) -> far[me] = 1 }
	:: d_step { recorded && (halfOfOwn(read[me]) || mostOfOthers(read[me])) -> decide }
	od
}
