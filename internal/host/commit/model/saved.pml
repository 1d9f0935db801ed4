/* Rules for notes that have been tried and not built: journal/bugs/most-first-hosts-restart.md. Three sites have one voter each.
 * The finder needs a note at its own, or with WIDE at any two. The survivor needs a denial from every voter that may have one.
 *
 * Checked: if the finder has told of the commit, the survivor does not abandon the step.
 * Rules: WIDE; DISK (notes and seals are synced, and a voter that has restarted is believed); SPARE (two denials of three will do).
 * Faults: LIAR (one voter says anything), OLD (one disk goes back), HUNG (any disk may fail to save, and its relay answers all the same).
 */
#define two(s) (s == 3 || s >= 5)
#ifndef WIDE
#define noted (written & 1)
#define absent (denied & 1)
#elif defined(SPARE)
#define noted two(written)
#define absent two(denied)
#else
#define noted two(written)
#define absent (denied == 7)
#endif

mtype = { blank, note, seal };
mtype memory[3] = blank, disk[3] = blank;
byte written, denied, bad;

inline take(r, what) {
	memory[r] = what;
	if
	:: disk[r] = what
#ifdef HUNG
	:: skip
#endif
	fi
}

inline relay(r) {
	if
	:: memory[r] == blank -> take(r, note)
	:: memory[r] == blank -> take(r, seal)
	:: memory[r] == note -> written = written | 1 << r
	:: memory[r] == seal -> denied = denied | 1 << r
#ifdef DISK
	:: memory[r] = disk[r]
#endif
#ifdef OLD
	:: r == bad -> disk[r] = blank; memory[r] = blank
#endif
#ifdef LIAR
	:: r == bad -> written = written | 1 << r; denied = denied | 1 << r
#endif
	fi
}

init {
	select(bad : 0 .. 2);
end:	do
	:: atomic { relay(0) }
	:: atomic { relay(1) }
	:: atomic { relay(2) }
	:: assert(!(noted && absent))
	od
}
