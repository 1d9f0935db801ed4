/*
 * One step of the commit protocol among the delegates of N sites (paxos.go, round.go and
 * refusal.go in the parent package).
 *
 * The network is the set of everything ever said. A delegate may act on any part
 * of it, at any later time, or never: that is every loss, delay, duplication and
 * reordering at once. What a delegate said stays there after it restarts.
 *
 * Checked: no two sites decide differently, counting those that then restarted;
 * a commit has every site's vote; and when nothing more can happen, the step is
 * decided, provided a quorum survives with the last ballot's leader.
 *
 * A site here plays on after it decides, and the leader may want to abort at any
 * time, so the model does all that the code can and more. Copying an outcome
 * from another's ledger cannot split it, and is left out.
 *
 * Two switches plant bugs. NO_QUORUM decides on any one acceptance. AMNESIA lets
 * a restarted delegate take its old seat.
 */

#ifndef N
#define N 3
#endif
#ifndef LED
#define LED N /* how many led ballots follow the fast one: 2 to 4 */
#endif

#define FAST      1
#define LAST      (FAST + LED)
#define leader(b) ((b) % N)
#define ALL       ((1 << N) - 1)
#define ME        (1 << _pid)
#define size(s)   (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1))
#define within(s, t) (((s) & (t)) == (s))
#define quorum(s) (2 * size(s) > N)

#ifdef NO_QUORUM
#define chosen(b) (acceptedBy[b] != 0)
#else
#define chosen(b) quorum(acceptedBy[b])
#endif

mtype = { Commit, Abort };

/* What has been said. Sets of sites are bit masks. */
byte  voted;
byte  promisedBy[LAST + 1];
byte  report[N * (LAST + 1)]; /* what a site had accepted when it promised a ballot */
byte  acceptedBy[LAST + 1];
mtype value[LAST + 1];
mtype outcome;                /* in some site's ledger */

/* What each site remembers. */
byte promises[N];
byte accepts[N];
#define promised promises[_pid]
#define accepted accepts[_pid]

byte gone;     /* restarted, and so without a seat */
byte refused; /* aborted by themselves, and so will never vote */

hidden byte i, latest;

inline decide(v) {
	assert(outcome == 0 || outcome == v);
	assert(v == Abort || voted == ALL);
	outcome = v
}

inline accept(b) {
	promised = b;
	accepted = b;
	acceptedBy[b] = acceptedBy[b] | ME
}

inline promise(b) {
	promised = b;
	promisedBy[b] = promisedBy[b] | ME;
	report[b * N + _pid] = accepted
}

/* The leader takes the latest value that the sites in s report, else v. */
inline propose(s, v) {
	latest = 0;
	for (i : 0 .. N - 1) {
		if
		:: (s) >> i & 1 && report[promised * N + i] > latest -> latest = report[promised * N + i]
		:: else
		fi
	}
	value[promised] = (latest > 0 -> value[latest] : v);
	accept(promised)
}

#define seated (!(gone & ME))
#define unvoted (!((voted | refused) & ME))
#define leads(s) (seated && promised > FAST && leader(promised) == _pid && value[promised] == 0 && \
	(s) & ME && within(s, promisedBy[promised]) && quorum(s))

#define PROPOSE(s) \
	:: d_step { leads(s) -> propose(s, Abort) } \
	:: d_step { leads(s) && voted == ALL -> propose(s, Commit) }

/* A ballot begins with its leader's promise, and spreads from there. */
#define BALLOT(b) \
	:: d_step { seated && b > FAST && promised < b && (leader(b) == _pid || promisedBy[b]) -> promise(b) } \
	:: d_step { seated && acceptedBy[b] && promised <= b && accepted < b -> accept(b) } \
	:: d_step { seated && chosen(b) && outcome != value[b] -> decide(value[b]) }

active [N] proctype delegate() {
end:	do
	:: d_step { seated && unvoted -> voted = voted | ME }
	:: d_step { seated && voted == ALL && promised == 0 -> value[FAST] = Commit; accept(FAST) }
	BALLOT(1) BALLOT(2) BALLOT(3)
#if LAST >= 4
	BALLOT(4)
#endif
#if LAST >= 5
	BALLOT(5)
#endif
	PROPOSE(1) PROPOSE(2) PROPOSE(3) PROPOSE(4) PROPOSE(5) PROPOSE(6) PROPOSE(7) PROPOSE(8)
	PROPOSE(9) PROPOSE(10) PROPOSE(11) PROPOSE(12) PROPOSE(13) PROPOSE(14) PROPOSE(15)

	/* A site that holds back its vote aborts by itself: here after any restart, in the code after some. */
	:: d_step { seated && unvoted && (N == 2 || gone != 0) -> refused = refused | ME; decide(Abort) }
	od
}

#ifdef AMNESIA
#define RESTART(n) :: d_step { n < N -> promises[n] = 0; accepts[n] = 0 }
#else
#define RESTART(n) :: d_step { n < N && !(gone >> n & 1) -> promises[n] = 0; accepts[n] = 0; gone = gone | 1 << n }
#endif

active proctype fate() {
end:	do
	RESTART(0) RESTART(1) RESTART(2) RESTART(3)
	:: atomic { outcome == 0 && 2 * size(gone) < N && !(gone >> leader(LAST) & 1) -> break }
	od;
	timeout; /* no more restarts, and nothing left to do */
	assert(outcome != 0)
}
