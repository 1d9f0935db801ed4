/* The decree and the moves of its panel, together: register.pml's voters under view.pml's seals.
 *
 * Two hosts, N relays of equal weight, and a panel that may move to any set of them. A relay has one promise
 * and one acceptance for the view, whichever panels list it. Checked: only one successor is ever chosen.
 *
 * With ELASTIC, sealed hosts follow moves too, and each ballot is a host's own, which gives it up when its panels change.
 *
 * GOOD, OLD and EMPTY bound the restarts. A panel has at least LEAST voters.
 * Planted bugs: DROP (a record is dropped, and the life stays), REMOVED (ballot 1 counts relay 0 as answering empty),
 * SEALED_MOVES, STORE_RESETS, NEWEST_ONLY, ANY_ORDER (a ballot under a later panel may be the lower).
 */
#ifndef LEAST
#define LEAST 1
#endif
#define ALL ((1 << N) - 1)
#define has(s, i) (((s) >> (i)) & 1)
#define size(s) (has(s, 0) + has(s, 1) + has(s, 2) + has(s, 3))
#define doubt(s, p, r, e) (((s) & panel[p]) != panel[p] && ((s) & panel[p] & r & ~e) != 0)
#define one(s, p, r, e) (2 * size((s) & panel[p]) > size(panel[p]) && 2 * (size((s) & panel[p] & ~e) - doubt(s, p, r, e)) >= size(panel[p]))
#ifdef NEWEST_ONLY
#define quorum(s) one(s, hi, rhi, ehi)
#else
#define quorum(s) (one(s, lo, rlo, elo) && one(s, hi, rhi, ehi))
#endif
#ifdef ELASTIC /* questions that are on their way still arrive, so only a ballot's end looks at this */
#define pursued (oldest[own] == lo && newest[own] == hi)
#else
#define pursued true
#endif
#ifdef SEALED_MOVES
#define mayMove(h) true
#elif defined(ELASTIC)
#define mayMove(h) !has(learnt, h)
#else
#define mayMove(h) !has(sealed, h)
#endif

byte promised[N], accepted[N], value[N], reborn[BALLOTS + 1], chosen;
byte panel[MOVES + 1], restarted[MOVES + 1], blank[MOVES + 1], last; /* by panel: whose life, or copy, is unlisted */
byte oldest[2], newest[2], sealed, learnt;
byte under[BALLOTS + 1]; /* by ballot: one more than its newest panel */

inline pick(i) { if :: i = 0 :: N > 1 -> i = 1 :: N > 2 -> i = 2 :: N > 3 -> i = 3 fi }

proctype proposer(byte b) {
	byte i, lo, hi, first, second, acks, rlo, elo, rhi, ehi, best, gone, own, v = b;
	atomic { if :: i = 0 :: i = 1 fi; lo = oldest[i]; hi = newest[i];
#ifdef ELASTIC
		own = i;
#ifndef ANY_ORDER
		for (i : b .. BALLOTS) { if :: under[i] != 0 && under[i] <= lo -> goto done :: else fi }
		under[b] = hi + 1;
#endif
#endif
		i = 0;
#ifdef REMOVED
		gone = (b == 1); first = gone; rlo = gone; elo = gone; rhi = gone; ehi = gone
#endif
	}
end1:	do
	:: atomic { pick(i);
		if
		:: has((panel[lo] | panel[hi]) & ~first, i) && promised[i] < b ->
			promised[i] = b; first = first | 1 << i; reborn[b] = reborn[b] & ~(1 << i);
			rlo = rlo | (restarted[lo] & 1 << i); elo = elo | (blank[lo] & 1 << i);
			rhi = rhi | (restarted[hi] & 1 << i); ehi = ehi | (blank[hi] & 1 << i);
			if :: accepted[i] > best -> best = accepted[i]; v = value[i] :: else fi
		:: else
		fi; i = 0 }
	:: atomic { quorum(first) -> if :: i = 0 :: i = 1 fi;
#ifndef ELASTIC
		sealed = sealed | 1 << i;
#endif
		if /* one seal must name the ballot's panels */
		:: oldest[i] == lo && newest[i] == hi -> i = 0; best = 0; second = ((rlo | rhi) == 0 -> first : gone); break
		:: else -> goto done
		fi }
	od;
end2:	do
	:: atomic { pick(i); second = second | (first & ~reborn[b] & 1 << i); i = 0 }
	:: atomic { quorum(second) -> first = 0; acks = gone; break }
	od;
end3:	do
	:: atomic { pick(i);
		if
		:: has(second & ~reborn[b], i) && promised[i] <= b -> promised[i] = b; accepted[i] = b; value[i] = v; acks = acks | 1 << i
		:: else
		fi; i = 0 }
	:: atomic { quorum(acks) && pursued -> assert(chosen == 0 || chosen == v); chosen = v;
#ifdef ELASTIC
		learnt = learnt | 1 << own;
#endif
done:		i = 0; lo = 0; hi = 0; first = 0; second = 0; acks = 0; rlo = 0; elo = 0; rhi = 0; ehi = 0; best = 0; own = 0; v = 0;
		reborn[b] = ALL; break }
	od
}

inline restart(i) {
	for (j : 0 .. last) { restarted[j] = restarted[j] | (panel[j] & 1 << i) }
	for (j : 1 .. BALLOTS) { reborn[j] = reborn[j] | 1 << i }
}

init {
	byte i, j, good = GOOD, old = OLD, wipes = EMPTY, saved = N, sp, sa, sv;
	byte listed; bool current; /* the panels that list the backup's copy; whether the relay still has that copy */
	atomic { panel[0] = ALL; for (j : 1 .. BALLOTS) { reborn[j] = ALL; run proposer(j) }; j = 0 }
end:	do
	:: atomic {
		if
		:: good > 0 -> good--; pick(i); restart(i)
		:: wipes > 0 -> wipes--; pick(i); promised[i] = 0; accepted[i] = 0; value[i] = 0; current = current && i != saved;
			for (j : 0 .. last) { blank[j] = blank[j] | (panel[j] & 1 << i) }
#ifndef DROP
			restart(i)
#endif
		:: old > 0 && saved == N -> pick(saved); sp = promised[saved]; sa = accepted[saved]; sv = value[saved]; current = true;
			for (j : 0 .. last) { listed = listed | (!has(blank[j], saved)) << j }
		:: saved != N -> old--; i = saved; promised[i] = sp; accepted[i] = sa; value[i] = sv;
			for (j : 0 .. last) { blank[j] = (blank[j] & ~(1 << i)) | (panel[j] & (!has(listed, j)) << i) }
			saved = N; sp = 0; sa = 0; sv = 0; listed = 0; current = false; restart(i)
		:: mayMove(0) && oldest[0] == last && last < MOVES -> last++; newest[0] = last; listed = listed | current << last;
			i = 1; do :: i < ALL -> i++ :: size(i) >= LEAST -> break od; panel[last] = i;
#ifdef STORE_RESETS
			for (j : 0 .. N - 1) { if :: has(i, j) -> promised[j] = 0; accepted[j] = 0 :: else fi }
#endif
		:: mayMove(1) && newest[1] < last -> oldest[1] = newest[1]; newest[1]++
		:: mayMove(0) && oldest[0] < last && newest[1] == last -> oldest[0] = last
		:: mayMove(1) && oldest[1] < oldest[0] -> oldest[1]++
		fi; i = 0; j = 0 }
	od
}
