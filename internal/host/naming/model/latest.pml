/* A founder knows that a process of some view of an elastic run has ended. But that view's panel may first have moved, while other
 * relays were away, and have chosen a successor. S sites of R relays (S * R <= 6), of which one has a bad disk.
 * The founder hears any of them. Its cluster file may be from before the last site was added.
 *
 * Checked: a founder that goes on has heard a relay which knows of that panel.
 * Planted bugs: HALF (half of the panel that it knows will do), NO_SPREAD (a panel that two relays know of may choose a successor),
 * NO_REVISION (a site that the file lacks is taken for removed).
 */
#define N (S * R)
#define ALL ((1 << N) - 1)
#define has(s, i) (((s) >> (i)) & 1)
#define size(s) (has(s, 0) + has(s, 1) + has(s, 2) + has(s, 3) + has(s, 4) + has(s, 5))
#define SITE ((1 << R) - 1)
#define at(s, k) (((s) >> (R * (k))) & SITE)
#define everywhere(s) (at(s, 0) && (S < 2 || at(s, 1)) && (S < 3 || at(s, 2)))
#define wholes(s) ((at(s, 0) == SITE) + (at(s, 1) == SITE) + (at(s, 2) == SITE))
#define spreads (S <= 2 && R > 1 && N >= 4)

byte holders, heard, listed = ALL;

inline subset(s) { s = 0; for (i : 0 .. N - 1) { if :: s = s | 1 << i :: skip fi } }

init {
	byte i;
	atomic { subset(holders); subset(heard); select(i : 0 .. N - 1) }
	if :: S > 1 -> listed = ALL >> R; heard = heard & listed :: skip fi;
end0:	everywhere(holders);
#ifndef NO_SPREAD
end1:	!spreads || size(holders) >= 3;
#endif
#ifndef NO_REVISION
end2:	listed == ALL;
#endif
#ifdef HALF
end3:	2 * size(heard) > N;
#else
end3:	wholes(heard) > 1 || size(listed & ~heard) <= spreads;
#endif
	assert(heard & holders & ~(1 << i))
}
