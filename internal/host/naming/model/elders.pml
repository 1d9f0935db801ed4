/* A name is claimed at a site of OLD relays, which then grows to N (N <= 7). Each new relay pulls from any of the old.
 * A second launch hears any of them all. If every new one has met every old, one disk may lose the claim too.
 *
 * Checked: if the second launch has enough grants, it has found the first.
 * Planted bug: ANY_RELAY (a new relay counts, whether or not it has met a silent one).
 */
#define has(s, i) (((s) >> (i)) & 1)
#define size(s) (has(s, 0) + has(s, 1) + has(s, 2) + has(s, 3) + has(s, 4) + has(s, 5) + has(s, 6))
#define ELDERS ((1 << OLD) - 1)
#define FEWEST (OLD < 3 -> OLD : (OLD == 3 -> 2 : (OLD + 3) / 2))

byte holders, heard;
byte strangers[OLD]; /* how many of those that are heard have never met each */

init {
	byte i, j, met;
	bool allMet = true, enough;
	select(holders : 1 .. ELDERS);
end:	size(holders) >= FEWEST;
	select(heard : 0 .. ELDERS);
	for (i : OLD .. N - 1) { atomic {
		select(met : 0 .. ELDERS);
		holders = holders | ((met & holders) != 0) << i; allMet = allMet && met == ELDERS;
		if
		:: heard = heard | 1 << i; for (j : 0 .. OLD - 1) { strangers[j] = strangers[j] + !has(met, j) }
		:: skip
		fi;
		met = 0; j = 0
	} }
	atomic {
		if :: allMet -> select(i : 0 .. N - 1); holders = holders & ~(1 << i) :: skip fi;
		enough = size(heard) >= (N + 3) / 2;
#ifndef ANY_RELAY
		for (j : 0 .. OLD - 1) { enough = enough && (has(heard, j) || size(heard) + 1 >= (N + 3) / 2 + strangers[j]) }
#endif
		assert(!enough || (heard & holders) != 0)
	}
}
