/* One step of three delegates, whose commit may have been chosen. The finder may act on that at any time, even long after it has been
 * replaced. Its site has two relays, which may restart, and the mover may move the panel from any of them to any. The survivor has voted,
 * and may at any time seal and read the notes. It hears of a move from the mover, or through a relay's copy of the view.
 *
 * One note stands for the two that are needed: see denial.pml.
 *
 * Checked: if the finder has told of the commit, the survivor does not abandon the step.
 * Planted bugs: NO_WAIT (the finder does not wait for its note), NO_SEAL (a note may be left after it was read),
 * ANY_LIFE (a relay that has restarted is believed), ANY_WRITE (or may take the note), ONE_READ (one voter's word will do),
 * STALE_STATE (a view that drops a panel keeps the state that it began with).
 */
#define OLD 0
#define BOTH 1
#define NEW 2
#define has(s, i) (((s) >> (i)) & 1)
#define voter(r) (2 * (r) + life[r])
#define required(stamp) ((stamp == NEW -> 0 : old) | (stamp == OLD -> 0 : new))

bit life[2], note[2], sealed[2];
byte old, new;              /* the panels' voters: a bit for each life of each relay */
byte moved, finders, survivors; /* what each delegate requires */
byte written, denied;        /* the voters that have told the finder of a note, and the survivor of none */
bool told, abandoned;
bool moverKnows, stateKnows, survivorKnows; /* of the commit */
bool followed;              /* the mover has heard that the finder requires both */
bool unsealed;              /* and that the survivor does, and had not sealed. Otherwise it waits until the finder has too */

inline relay(r) {
	if
	:: !life[r] -> life[r] = 1; note[r] = 0; sealed[r] = 0
	:: !sealed[r] -> note[r] = 1
#ifdef ANY_WRITE
	:: note[r] -> written = written | 3 << 2 * r
#else
	:: note[r] -> written = written | 1 << voter(r)
#endif
	:: true ->
#ifndef NO_SEAL
		sealed[r] = 1;
#endif
		if
		:: note[r] -> survivorKnows = true
#ifdef ANY_LIFE
		:: !note[r] -> denied = denied | 3 << 2 * r
#else
		:: !note[r] -> denied = denied | 1 << voter(r)
#endif
		:: skip
		fi
	fi
}

init {
	if :: old = 1 :: old = 5 fi;
end:	do
	:: atomic { relay(0) }
	:: atomic { relay(1) }
	:: atomic { moved == OLD -> moved = BOTH; if :: new = 1 << voter(0) :: new = 1 << voter(1) :: new = 1 << voter(0) | 1 << voter(1) fi }
	:: finders = moved
	:: atomic { survivors == BOTH && !abandoned -> unsealed = true }
	:: atomic { moverKnows = told; followed = finders != OLD }
	:: atomic { moved == BOTH && followed && unsealed -> moved = NEW;
#ifndef STALE_STATE
		stateKnows = moverKnows
#endif
	}
	:: atomic { survivors = moved; survivorKnows = survivorKnows || moverKnows }
	:: atomic { moved == NEW -> survivors = NEW; survivorKnows = survivorKnows || stateKnows }
#ifdef NO_WAIT
	:: told = true
#else
	:: atomic { (finders == NEW || written & old) && (finders == OLD || written & new) -> told = true }
#endif
#ifdef ONE_READ
	:: atomic { !survivorKnows && required(survivors) & denied -> abandoned = true }
#else
	:: atomic { !survivorKnows && !(required(survivors) & ~denied) -> abandoned = true }
#endif
	:: assert(!(told && abandoned))
	od
}
