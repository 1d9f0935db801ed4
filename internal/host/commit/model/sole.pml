/*
 * A sole member, and a founder that has found its mark and takes its place (sole.go in the parent package).
 * The panel is three relays, and does not change. Any of them may restart, and forget, at any time. There are no clocks.
 *
 * Checked: the member commits nothing that it asked about after the founder had begun its job.
 *
 * A site of one relay is the same, with that relay and other sites' for the three: the founder needs its own and some
 * other site's, and the member its own or every other site's. ONE_RELAY checks that, and ANY_OTHER plants a bug in it.
 *
 * Three switches plant bugs. NO_VOUCHING believes a relay in any life. MOST_WILL_DO lets the founder begin with
 * two of the three. IN_TURN does not need them to keep its mark at one moment.
 */

/* Sets of relays are bits. */
byte taken;       /* those that keep the founder's mark; the others keep the member's, or take it when asked */
byte written;     /* those that ever have */
byte trusted = 7; /* those whose present life has been vouched for */
byte heard;       /* in the lives that the member knew when it last asked */
bit founded, late;

#ifdef NO_VOUCHING
#define believed 7
#else
#define believed trusted
#endif

#if defined(ONE_RELAY)
#define enough (taken & 1 && taken & 6)
#elif defined(MOST_WILL_DO)
#define enough (taken & (taken - 1))
#elif defined(IN_TURN)
#define enough (written == 7)
#else
#define enough (taken == 7)
#endif

/* Those that must answer with r. */
#if defined(ONE_RELAY) && !defined(ANY_OTHER)
#define with(r) (r == 1 -> 1 : 6)
#else
#define with(r) r
#endif

#define RELAY(r) \
	:: d_step { (believed & ~taken & with(r)) == with(r) -> trusted = trusted | heard; assert(!late) } \
	:: d_step { taken = taken | r; written = written | r } \
	:: d_step { taken = taken & ~r; trusted = trusted & ~r; heard = heard & ~r }

active proctype site() {
end:	do
	:: d_step { heard = 7; late = founded }
	RELAY(1) RELAY(2) RELAY(4)
	:: d_step { enough -> founded = 1 }
	od
}
