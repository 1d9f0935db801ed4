# A vanished sender's claim on a name lasted a minute

**Showed.** Other copies to that name were refused, as "another copy is writing".

**Found by** [an independent check](../last-check.md).

**Cause.** The receiver kept its lock until its own patience ended.

**Fix.** It hangs up on a sender that has been silent for 3 s, if another copy wants the name. That sender begins again if it returns.

**Cost.** A second copy to a name that is really being written is refused after 5 s, not 3.

**Test.** `TestAVanishedSenderGivesWayToAnother`.
