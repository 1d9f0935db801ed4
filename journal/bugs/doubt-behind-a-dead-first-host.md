# No will was left for a host whose first host had died

**Showed.** A host voted and was paused, and its first host died. The others committed and shut down. It stayed in doubt.

**Found by** an independent check of agreement, on real processes.

**Cause.** `Elastic.Wills` looked only at a far seat's first host.

**Fix.** It also leaves one if that has crashed and another host has not ended, or if any other is out of touch.

**Test.** `TestAWillIsLeftForAHostWhoseFirstHostHasCrashed`.
