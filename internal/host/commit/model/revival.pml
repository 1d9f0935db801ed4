/* Heirs that cannot hear each other each try to revive one job. Any question may be lost, and any heir may stall or die at any point.
 * An heir follows the old run, or any other heir's whose first view some relay has stored. One that has begun may commit, and
 * close its run, of which relays then keep only the id. There are two heirs and three relays. With WIPE there are four relays,
 * of which one loses its disk. With AT_ONCE a question reaches its relays all at once. THREE is that with three heirs.
 * That notes tell whether a fenced run has committed is for notes.pml, and that a fence stops it is for package naming's models.
 *
 * Checked: only one heir commits from the old state; and until one has, some run that relays can name is ended nowhere.
 * Planted bugs: OWN_SITE (a claim needs only the heir's own relays), NO_CONFIRM (ends are said once), ANY_ORDER (it fences
 * its forerunner before its rivals), FEW_FENCES (fewer relays will do for that), END_FIRST (it ends runs before it stores its view),
 * KEEP_RIVALS (it ends only its forerunner), FOLLOW_CLAIM (it follows a run that is only claimed).
 */
#ifdef WIPE
#define N 4
#else
#define N 3
#endif
#ifdef THREE
#define H 3
#else
#define H 2
#endif
#define MOST (N - 1)
#define OLD H
#define has(s, i) (((s) >> (i)) & 1)
#define size(s) (has(s, 0) + has(s, 1) + has(s, 2) + has(s, 3))
#define all(k) for (k : 0 .. H)

/* The relays that have each run so. */
byte claimed[H + 1], fenced[H + 1], ended[H + 1];
bool stored[H + 1]; /* at any */
byte committed; /* the heirs that have */
hidden byte k, alive;

/* ask has so many relays do something, one at a time. More would only show rivals more. The heirs reach them in opposite orders. */
#define r (me -> N - 1 - asked : asked)
#if defined(THREE) || defined(AT_ONCE)
#define ask(enough, what) atomic { askEach(enough, what) }
#else
#define ask(enough, what) askEach(enough, what)
#endif
#define askEach(enough, what) \
	do \
	:: d_step { asked < N && asked - missed < (enough) -> what; asked++ } \
	:: d_step { asked < N && missed < N - (enough) -> missed++; asked++ } \
	:: atomic { asked == N -> asked = 0; missed = 0; break } \
	od
#define set(s) s = s | 1 << r
#define setAll(runs, s) all(k) { s[k] = s[k] | has(runs, k) << r }

#ifdef OWN_SITE
#define CLAIMS (MOST - 1)
#else
#define CLAIMS MOST
#endif
#ifdef FEW_FENCES
#define FENCES (MOST - 1)
#else
#define FENCES MOST
#endif
#ifdef NO_CONFIRM
#define ENDS 1
#else
#define ENDS MOST
#endif
#ifdef FOLLOW_CLAIM
#define named claimed
#else
#define named stored
#endif
#ifdef KEEP_RIVALS
#define doomed (1 << forerunner)
#else
#define doomed (found | 1 << forerunner)
#endif

inline claim() { set(claimed[me]); all(k) { found = found | (k != me && k != forerunner && has(claimed[k] & ~ended[k], r)) << k } }
inline stopRivals() {
	if
	:: found -> ask(MOST, setAll(found, fenced))
	:: else
	fi
}
inline stopForerunner() { ask(FENCES, set(fenced[forerunner]); lost = lost || has(ended[forerunner], r)) }
inline store() {
	ask(MOST, lost = lost || has(fenced[me] | ended[me], r); stored[me] = stored[me] || !lost);
end1:	!lost
}
inline endRuns() {
	ask(ENDS, setAll(doomed, ended); alive = 0; all(k) { alive = alive || (stored[k] && !ended[k]) }; assert(alive || committed));
	found = 0; forerunner = 0
}

proctype heir(byte me) {
	byte asked, missed, found, forerunner;
	bool lost;
	if
	:: forerunner = OLD
	:: atomic { me > 0 && named[0] -> forerunner = 0 }
	:: atomic { me > 1 && named[1] -> forerunner = 1 }
	fi;
	ask(CLAIMS, claim());
#ifdef ANY_ORDER
	stopForerunner(); stopRivals();
#else
	stopRivals(); stopForerunner();
#endif
end0:	!lost && !has(committed, forerunner);
#ifdef END_FIRST
	endRuns(); store();
#else
	store(); endRuns();
#endif
end2:	atomic { size(fenced[me] | ended[me]) <= N - MOST -> assert(!committed); committed = 1 << me }
	ended[me] = (1 << N) - 1
}

init {
	atomic {
		claimed[OLD] = (1 << N) - 1; stored[OLD] = true;
		run heir(0); run heir(1);
#if H > 2
		run heir(2)
#endif
	}
#ifdef WIPE
	d_step { all(k) { claimed[k] = claimed[k] & 14; fenced[k] = fenced[k] & 14; ended[k] = ended[k] & 14 } }
#endif
}
