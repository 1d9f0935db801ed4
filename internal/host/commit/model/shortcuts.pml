/* Why a commit takes two delays, and more than half of the sites. One step among N delegates, any of which may fall silent for good.
 * A delegate may seal at any time, which stands for a promise too. Any half that have sealed must end the step: see settlement.go.
 *
 * Checked: a commit that has been told is not settled as an abort; a commit has every vote; and those who settle never wait.
 *
 * With ONE_DELAY a vote is also an acceptance, and all of them are a decision. If all who settle have voted, they cannot know whether
 * the rest have. They then abort, or commit (PRESUME), or WAIT, and each breaks one of the three.
 * With HALF, half of the sites' acceptances are a decision. That holds only if it takes more than half to settle (MOST_SEALS).
 */
#ifndef N
#define N 4
#endif
#define ALL       ((1 << N) - 1)
#define ME        (1 << _pid)
#define size(s)   (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))
#define within(s, t) (((s) & (t)) == (s))

#if defined(ONE_DELAY)
#define chosen (voted == ALL)
#elif defined(HALF)
#define chosen (2 * size(accepted) >= N)
#else
#define chosen (2 * size(accepted) > N)
#endif

#ifdef MOST_SEALS
#define enough(s) (2 * size(s) > N)
#else
#define enough(s) (2 * size(s) >= N)
#endif

byte voted, accepted, sealed, heard; /* heard has the seals that the settler has */
bool told, committed, aborted, waits;

active [N] proctype delegate() {
end:	do
	:: atomic { !(sealed & ME) -> voted = voted | ME }
	:: atomic { !(sealed & ME) && voted == ALL -> accepted = accepted | ME }
	:: sealed = sealed | ME
	:: atomic { sealed & ME -> heard = heard | ME }
	:: atomic { chosen -> told = true }
	od
}

active proctype settler() {
end:	atomic { enough(heard) ->
		if
		:: accepted & heard -> committed = true
#if defined(PRESUME)
		:: !(accepted & heard) && within(heard, voted) -> committed = true
#elif defined(WAIT)
		:: !(accepted & heard) && within(heard, voted) && heard != ALL -> waits = true
#endif
		:: else -> aborted = true
		fi
	}
	do
	:: assert(!(told && aborted)); assert(!committed || voted == ALL); assert(!waits)
	od
}
