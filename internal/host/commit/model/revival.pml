/* Two heirs, which cannot hear each other, each try to revive one run. There are four relays, and any question may be lost.
 * With WIPE one loses its disk. An heir that has begun may commit, and close its run, of which relays then keep only the id.
 * Whether the old run itself has committed is for notes.pml, and that a fence stops it is for package naming's models.
 *
 * Checked: only one heir begins.
 * Planted bugs: OWN_SITE (a claim needs only the heir's own relays), NO_CONFIRM (the end of the old run is said once),
 * ANY_ORDER (it fences the old run before its rival's), FEW_FENCES (half of the relays will do for that).
 */
#define N 4
#define has(s, i) (((s) >> (i)) & 1)
#define size(s) (has(s, 0) + has(s, 1) + has(s, 2) + has(s, 3))
#define OLD 2
#define rival (1 - me)

/* The relays that have each run so. */
byte claimed[2], fenced[2], ended[3];
byte begun;

/* ask has at least so many relays do something, one at a time. The heirs reach them in opposite orders. */
#define r (me -> N - 1 - asked : asked)
#define ask(enough, what) \
	do \
	:: atomic { asked < N -> what; asked++ } \
	:: atomic { asked < N && missed < N - enough -> missed++; asked++ } \
	:: atomic { asked == N -> asked = 0; missed = 0; break } \
	od
#define set(s) s = s | 1 << r

#ifdef OWN_SITE
#define CLAIMS 2
#else
#define CLAIMS 3
#endif
#ifdef FEW_FENCES
#define FENCES 2
#else
#define FENCES 3
#endif
#ifdef NO_CONFIRM
#define ENDS 0
#else
#define ENDS 3
#endif

inline stopRival() {
	if
	:: found -> ask(3, set(fenced[rival]))
	:: else
	fi
}

inline stopOld() { ask(FENCES, lost = lost || has(ended[OLD], r)) }

proctype heir(bit me) {
	byte asked, missed;
	bool found, lost;
	ask(CLAIMS, set(claimed[me]); found = found || has(claimed[rival] & ~ended[rival], r));
#ifdef ANY_ORDER
	stopOld(); stopRival();
#else
	stopRival(); stopOld();
#endif
end0:	!lost;
	ask(ENDS, set(ended[OLD]));
end1:	atomic { size(fenced[me]) <= 1 -> begun++; assert(begun == 1) }
	ended[me] = (1 << N) - 1
}

init {
	byte i;
	atomic { run heir(0); run heir(1) }
#ifdef WIPE
	atomic { for (i : 0 .. 2) { claimed[i % 2] = claimed[i % 2] & 14; fenced[i % 2] = fenced[i % 2] & 14; ended[i] = ended[i] & 14 } }
#endif
}
