/*
 * ROUNDS rounds of an elastic job among N sites (package commit's Elastic).
 *
 * Each round is one decree of Paxos among the sites of the roster that the round
 * before it chose. A decree may commit the step and leave out any member. Or, with no
 * commit, it may also seat a site that holds the state after every commit so far.
 *
 * As in step.pml, the network is the set of everything ever said. A site that lags
 * plays on in its old round, and so does one that has been left out and not been told.
 * A restart takes a site's seat in every roster so far, and its state.
 *
 * Checked: no round is decided in two ways, so there is one membership at a time; and
 * a commit has the vote of each member, cast with all earlier commits applied, on a
 * result of exactly the members' inputs; and a site is seated only with the present state.
 *
 * Four switches plant bugs. TWO_MEMBERSHIPS counts a quorum among the sites that are
 * to stay. EXCLUDED_INPUT keeps a result through a change of roster. EARLY_VOTE lets
 * a member vote before it has applied the last commit. EARLY_SEAT
 * seats one that has any state, and is still replaying.
 */

#ifndef N
#define N 3
#endif
#ifndef ROUNDS
#define ROUNDS 2
#endif
#ifndef LED
#define LED 1 /* led ballots in each round: 0 to 2 */
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif
#ifndef FOUNDERS
#define FOUNDERS ALL
#endif

#define FAST    1
#define BALLOTS (FAST + LED + 1)
#define ALL     ((1 << N) - 1)
#define ME      (1 << _pid)
#define COMMIT  16 /* a value is a roster, and this bit */
#define NONE    255
#define size(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1))
#define within(s, t) (((s) & (t)) == (s))

/* By round, once some site has decided the one before. */
byte decided[ROUNDS + 1]; /* the value that opened it */
byte commits[ROUNDS + 1];
byte gone[ROUNDS + 1];    /* sites of its roster that have restarted since they were named */
byte voted[ROUNDS];

/* What has been said, by round and ballot. */
byte promisedBy[ROUNDS * BALLOTS];
byte acceptedBy[ROUNDS * BALLOTS];
byte value[ROUNDS * BALLOTS];
byte spoilt[ROUNDS * BALLOTS];     /* the sites that a value names, and that have restarted since */
byte report[ROUNDS * BALLOTS * N]; /* what a site had accepted when it promised */

/* What each site remembers. */
byte rounds[N], promises[N], accepts[N];
byte results[N]; /* whose inputs are in the result that it holds */
byte applied[N] = NONE; /* the commits in its state, or NONE */
#define r        rounds[_pid]
#define promised promises[_pid]
#define accepted accepts[_pid]
#define at(b)    (r * BALLOTS + (b))
#define roster   (r == 0 -> FOUNDERS : decided[r] & ALL)
#define seated   (r < ROUNDS && (roster & ~gone[r] & ME))

byte restarts;
hidden byte i, latest, choice;

#ifdef EARLY_SEAT
#define holds(s) (s < N && applied[s] != NONE)
#else
#define holds(s) (s < N && applied[s] == commits[r])
#endif
#define holders (holds(0) | holds(1) << 1 | holds(2) << 2 | holds(3) << 3)

#define majority(s, all) (2 * size((s) & (all)) > size(all) || \
	(2 * size((s) & (all)) == size(all) && within(all, (s) | gone[r])))
#ifdef TWO_MEMBERSHIPS
#define quorum(s, v) majority(s, roster & (v))
#else
#define quorum(s, v) majority(s, roster)
#endif

inline accept(b) {
	promised = b;
	accepted = b;
	acceptedBy[at(b)] = acceptedBy[at(b)] | ME
}

inline promise(b) {
	promised = b;
	promisedBy[at(b)] = promisedBy[at(b)] | ME;
	report[at(b) * N + _pid] = accepted
}

/* The leader takes the latest value that those who promised report, else v. */
inline propose(v) {
	latest = 0;
	for (i : 0 .. N - 1) {
		if
		:: promisedBy[at(promised)] >> i & 1 && report[at(promised) * N + i] > latest -> latest = report[at(promised) * N + i]
		:: else
		fi
	}
	value[at(promised)] = (latest > 0 -> value[at(latest)] : v);
	spoilt[at(promised)] = (latest > 0 -> spoilt[at(latest)] : gone[r] & (v));
	accept(promised)
}

inline enter(next) {
	r = next;
	promised = 0;
	accepted = 0;
#ifdef EXCLUDED_INPUT
	results[_pid] = (decided[r] & COMMIT -> 0 : results[_pid])
#else
	results[_pid] = 0
#endif
}

inline decide(b) {
	choice = value[at(b)];
	assert(decided[r + 1] == 0 || decided[r + 1] == choice);
	assert(!(choice & COMMIT) || voted[r] == roster);
	if
	:: decided[r + 1] == 0 ->
		gone[r + 1] = spoilt[at(b)];
		for (i : 0 .. N - 1) {
			assert(!((choice & ~roster & ~gone[r + 1]) >> i & 1) || applied[i] == commits[r] + (choice & COMMIT -> 1 : 0))
		}
	:: else
	fi;
	decided[r + 1] = choice;
	commits[r + 1] = commits[r] + (choice & COMMIT -> 1 : 0);
	enter(r + 1)
}

inline vote() {
	results[_pid] = (results[_pid] -> results[_pid] : roster);
	assert(results[_pid] == roster);
	assert(applied[_pid] == commits[r]);
	voted[r] = voted[r] | ME
}

#ifdef EARLY_VOTE
#define current (applied[_pid] != NONE)
#else
#define current (applied[_pid] == commits[r])
#endif

/* A ballot belongs to the site that begins it. */
byte leader[ROUNDS * BALLOTS];
#define leads(v) (seated && promised > FAST && leader[at(promised)] == ME && value[at(promised)] == 0 && \
	(v) <= ALL && within(v, roster | holders) && size((v) ^ roster) <= 1 && quorum(promisedBy[at(promised)], v))

#define PROPOSE(v) \
	:: d_step { leads(v) -> propose(v) } \
	:: d_step { leads(v) && within(v, roster) && voted[r] == roster -> propose((v) | COMMIT) }

#define BALLOT(b) \
	:: d_step { seated && b > FAST && promised < b && !leader[at(b)] -> leader[at(b)] = ME; promise(b) } \
	:: d_step { seated && b > FAST && promised < b && leader[at(b)] -> promise(b) } \
	:: d_step { seated && acceptedBy[at(b)] && promised <= b && accepted < b -> accept(b) } \
	:: d_step { seated && acceptedBy[at(b)] && quorum(acceptedBy[at(b)], value[at(b)]) -> decide(b) }

active [N] proctype delegate() {
	d_step { applied[_pid] = (FOUNDERS & ME -> 0 : NONE) }
end:	do
	:: d_step { seated && !(voted[r] & ME) && current -> vote() }
	:: d_step { seated && voted[r] == roster && promised == 0 ->
		value[at(FAST)] = roster | COMMIT; spoilt[at(FAST)] = gone[r]; accept(FAST) }
	BALLOT(1)
#if LED >= 1
	BALLOT(2)
#endif
#if LED >= 2
	BALLOT(3)
#endif
	PROPOSE(1) PROPOSE(2) PROPOSE(3) PROPOSE(4) PROPOSE(5) PROPOSE(6) PROPOSE(7)
#if N >= 4
	PROPOSE(8) PROPOSE(9) PROPOSE(10) PROPOSE(11) PROPOSE(12) PROPOSE(13) PROPOSE(14) PROPOSE(15)
#endif
	/* Anyone may copy a later record, apply a commit that it knows of, or fetch the state. */
	:: d_step { r < ROUNDS && decided[r + 1] -> enter(r + 1) }
	:: d_step { r < ROUNDS && applied[_pid] < commits[r] -> applied[_pid]++ }
	:: d_step { r < ROUNDS && applied[_pid] == NONE -> applied[_pid] = commits[r] }
	:: d_step { r < ROUNDS && restarts < RESTARTS ->
		restarts++;
		for (i : 0 .. ROUNDS) { gone[i] = gone[i] | (i == 0 || decided[i] -> ME : 0) }
		for (i : 0 .. ROUNDS * BALLOTS - 1) { spoilt[i] = spoilt[i] | (value[i] & ME) }
		applied[_pid] = NONE; results[_pid] = 0; promised = 0; accepted = 0 }
	od
}
