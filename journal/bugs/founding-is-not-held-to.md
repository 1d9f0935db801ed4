# A host that came back for one job founded the next

**Found by** an independent check of the agreement, on real processes.

**Showed.** A host joined with the `Founding` of a job whose other hosts had exited. It got no `ErrJobLost`, founded the next run of that name, and its input was summed there.

**Cause.** The field was read only when a host of the old job spoke.

**Fix.** Such a first host never claims the name, and believes in no other job. It asks the relays, and gives up once every site has answered and none has that job open, or once all its hosts offer to found the next. It tells its site's other hosts.

**The first fix** asked only the host's own registrars. An independent check rebuilt a site with three new disks, and it was told that a live job was lost.

**Test.** `TestAHostThatComesBackBesideNewDisksWaitsForTheSitesThatMayRunItsJob`, `TestAHostThatComesBackForAJobWhichHasEndedIsToldAndFoundsNoOther`.
