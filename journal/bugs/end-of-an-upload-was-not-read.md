# A stopping forwarder dropped an upload whose end it had not read yet, and reported no loss

**Showed.** `TestAFinishingForwarderSaysWhatItCouldNotGiveToAReaderThatWent` failed in most runs under the race detector.

**Found by** CI.

**Cause.** A loss was counted only if the forwarder had read as far as the program's end. If the far reader went just before that, the socket was closed with the end still in the kernel.

**Fix.** The kernel is asked whether the end has come, just before the socket is closed. Nobody else has tried to break that.

**Cost.** None.

**Test.** That one, unchanged: it then passed 48 runs of 48 under the race detector.
