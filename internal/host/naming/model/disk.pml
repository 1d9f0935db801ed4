/* A founder fences a run whose processes are all alive, while that moves its panel and relays restart with bad disks.
 *
 * S sites of R relays (S * R <= 6), any of which may be silent for any time. The run's first panel is any that has a voter at
 * each site, and the founder knows it. Each relay may restart once, and up to BAD of them lose the fence, with an old disk or an empty one.
 * The founder's fences are one step, since it waits until they have all been held at one moment. A move hears any relays that have none.
 * Checked: the run has no unfenced voter in a listed life at each site once the founder has gone on.
 * A run on one site may have V vouchers at others (R + V <= 6).
 *
 * Planted bugs: ONE_SITE (the founder needs no second site), NO_WITNESS (a run on one site believes
 * one restarted voter of several), ONLY_VOTER (or one that is its only voter), HALF_VOUCH (or half of its vouchers).
 */
#ifndef BAD
#define BAD 1
#endif
#ifndef V
#define V 0
#endif
#define N (S * R + V)
#define ALL ((1 << (S * R)) - 1)
#define has(s, i) (((s) >> (i)) & 1)
#define size(s) (has(s, 0) + has(s, 1) + has(s, 2) + has(s, 3) + has(s, 4) + has(s, 5))
#define SITE ((1 << R) - 1)
#define at(s, k) (((s) >> (R * (k))) & SITE)
#define everywhere(s) (at(s, 0) && (S < 2 || at(s, 1)) && (S < 3 || at(s, 2)))
#define wholes(s) ((at(s, 0) == SITE) + (at(s, 1) == SITE) + (at(s, 2) == SITE))

#ifdef ONE_SITE
#define sitesFenced (wholes(fenced) > 0)
#else
#define sitesFenced ((S > 1 && wholes(fenced) > 1) || (S == 1 && (fenced & ALL) == ALL && 2 * size(fenced & ~ALL) >= V))
#endif
#ifdef NO_WITNESS
#define witnessed true
#elif defined(ONLY_VOTER)
#define witnessed (S > 1 || size(heard) > 1 || (heard & panel & ~restarted) || (heard & panel) == panel)
#else
#define witnessed (S > 1 || size(heard & ALL) > 1 || (heard & ALL & ~restarted) || vouched)
#endif
#ifdef HALF_VOUCH
#define vouched (2 * size(heard & ~ALL) >= V)
#else
#define vouched (2 * size(heard & ~ALL) > V)
#endif

byte panel, fenced, restarted, heard, bad;

inline subset(s) { s = 0; for (i : 0 .. N - 1) { if :: s = s | 1 << i :: skip fi } }

init {
	byte i;
	atomic { subset(panel); subset(fenced) }
	if
	:: everywhere(panel) && panel <= ALL && sitesFenced ->
		atomic {
			for (i : 0 .. N - 1) {
				if
				:: skip
				:: restarted = restarted | 1 << i
				:: bad < BAD -> bad++; restarted = restarted | 1 << i; fenced = fenced & ~(1 << i)
				fi }
			assert(!everywhere(panel & ~restarted & ~fenced));
			subset(heard);
			assert((heard & fenced) || !(everywhere(heard) && witnessed))
		}
	:: else
	fi
}
