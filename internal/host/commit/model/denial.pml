/* One step at three sites, with one voter each. Any one of those may lie, and any may restart. Sites 0 and 1 have accepted the commit,
 * and their delegates have been replaced, but may yet act on it. Site 2 survives: it may accept, until it seals and reads the notes.
 *
 * Checked: if the commit has been told, the survivor does not abandon the step.
 * Planted bugs: ONE_NOTE (one voter's will do), ANY_SITE (a note counts at a site that has not accepted),
 * NOT_OWN (a survivor that has accepted does not read its own site's), ANY_WRITE (a voter that has restarted may take the note).
 */
#define two(s) ((s) == 3 || (s) >= 5)
#define involved (accepted -> 7 : 3)

bit restarted[3], note[3], sealed[3];
byte liar;
byte written, denied; /* the voters that have told the finder of a note, and the survivor of none */
bool accepted, reading, told, abandoned;

inline relay(r) {
	if
	:: !restarted[r] -> restarted[r] = 1; note[r] = 0; sealed[r] = 0
	:: !sealed[r] -> note[r] = 1
#ifdef ANY_WRITE
	:: note[r] -> written = written | 1 << r
#else
	:: note[r] && !restarted[r] -> written = written | 1 << r
#endif
	:: reading -> sealed[r] = 1
	:: sealed[r] && !note[r] && !restarted[r] -> denied = denied | 1 << r
	:: r == liar -> written = written | 1 << r; denied = denied | 1 << r
	fi
}

init {
	select(liar : 0 .. 2);
end:	do
	:: atomic { relay(0) }
	:: atomic { relay(1) }
	:: atomic { relay(2) }
	:: atomic { !reading -> accepted = true }
	:: reading = true
#if defined(ONE_NOTE)
	:: atomic { written & involved -> told = true }
#elif defined(ANY_SITE)
	:: atomic { two(written) -> told = true }
#else
	:: atomic { two(written & involved) -> told = true }
#endif
#ifdef NOT_OWN
	:: atomic { reading && !(3 & ~denied) -> abandoned = true }
#else
	:: atomic { reading && !(involved & ~denied) -> abandoned = true }
#endif
	:: assert(!(told && abandoned))
	od
}
