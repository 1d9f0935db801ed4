# A good lane gave way to one that was known to be 300 ms late

**Showed.** `TestTroubleThatSparesTheLANIsFoundOnTheLanes/late` failed once other changes had moved its world. For 15 s both lanes of a trunk were ailing, so the late one carried the acknowledgements,
and the far host then left its own good lane for the sick relay's.

**Found by** the project's own tests.

**Cause.** A lane that loses a little more than its sibling's old figure hands over its traffic, to see whose fault that is. It did so even if that sibling was being avoided.

**Fix.** Loss does not count against a lane while its only understudy is ailing.

**Cost.** Such a lane is kept until it loses over half of its packets, where a late one might have done better.

**Test.** `TestALaneThatLosesALittleDoesNotGiveWayToOneThatIsAiling`.
