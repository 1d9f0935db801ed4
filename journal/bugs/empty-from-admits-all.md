# A forward rule with an empty list of sites admitted all

**Showed.** An operator takes the last site out of a rule's `from`, or comments it out. Every site can then reach the destination.

**Found by** an independent check that recreated public reports about similar systems.

**Cause.** A list with no entries was taken for no list.

**Fix.** Only a rule with no `from` admits every site. [Reading settings](../reading-settings.md) lists the others of its kind.

**Test.** `TestOnlyARuleWithNoFromAdmitsEverySite` in `internal/sys/config`.
