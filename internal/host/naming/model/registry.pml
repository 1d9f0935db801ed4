/* Two launches claim one name at N registrars (N <= 4), any of which may be away for any time. One restarts, at any moment,
 * and its disk may lose either claim. It then pulls from the others, one at a time.
 *
 * Checked: if both launches have enough grants, one has found the other.
 * Planted bugs: ANY_ONE (a timer settles for one grant), MAJORITY (a plain one), NO_PULL (two of three need not have caught up),
 * ASK_ONCE (nor have held the claim at one moment).
 */
#define ALL ((1 << N) - 1)
#define has(s, i) (((s) >> (i)) & 1)
#define size(s) (has(s, 0) + has(s, 1) + has(s, 2) + has(s, 3))

byte stored[2], granted[2], caughtUp[2]; /* by launch: sets of relays */
byte before[2 * N];                      /* by launch and relay: those that had granted when it was last asked */
bool found[2], done[2], restarted, seenRestart[2];
byte sources = ALL;                      /* of relay 0, which is the one that restarts */

#ifdef NO_PULL
#define pulled(r, i) has(granted[r], i)
#else
#define pulled(r, i) has(caughtUp[r], i)
#endif
#ifdef ASK_ONCE
#define stands(r, i) pulled(r, i)
#else
#define stands(r, i) (pulled(r, i) && (before[r * N + i] | 1 << i) == granted[r])
#endif
#if defined(ANY_ONE)
#define enough(r) (granted[r] != 0)
#elif defined(MAJORITY)
#define enough(r) (2 * size(granted[r]) > N)
#elif N == 3
#define enough(r) (granted[r] == ALL || stands(r, 0) + stands(r, 1) + stands(r, 2) > 1)
#else
#define enough(r) (size(granted[r]) >= (N + 3) / 2)
#endif

active [2] proctype launch() {
	byte r = _pid, i, k;
end:	do
	:: atomic {
		select(i : 0 .. N - 1);
		stored[r] = stored[r] | 1 << i; found[r] = found[r] || has(stored[1 - r], i);
#if N == 3
		if
		:: i == 0 && restarted && !seenRestart[r] -> seenRestart[r] = true;
			for (k : 0 .. N - 1) { before[r * N + k] = before[r * N + k] & ~1 }
		:: else
		fi;
		before[r * N + i] = granted[r];
		caughtUp[r] = caughtUp[r] & ~(1 << i) | (i != 0 || sources == ALL) << i;
#endif
		granted[r] = granted[r] | 1 << i; i = 0; k = 0 }
	:: atomic { enough(r) -> done[r] = true; assert(!done[1 - r] || found[0] || found[1]); break }
	od
}

active proctype relay() {
	byte i;
	atomic {
		restarted = true; sources = 1;
		if :: stored[0] = stored[0] & ~1 :: skip fi;
		if :: stored[1] = stored[1] & ~1 :: skip fi }
end:	do
	:: atomic {
		select(i : 1 .. N - 1);
		stored[0] = stored[0] | has(stored[0], i); stored[1] = stored[1] | has(stored[1], i);
		sources = sources | 1 << i; i = 0 }
	od
}
