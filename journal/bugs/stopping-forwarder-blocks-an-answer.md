# A stopping forwarder and a destination that answers waited for each other

**Found by** an independent check of stopping forwarders.

**How it showed.** A client has sent 8 MB and half-closed. The destination is busy for 3 s, and then answers as it reads. Its forwarder is told to stop meanwhile, and never exits.

**Cause.** The forwarder found the destination open and silent, and read no more from it. But it [still owed it the upload](stopping-forwarder-cuts-a-slow-upload.md). The answers filled the buffers, and so the destination stopped reading.

**Fix.** Once such a program blocks delivery, the forwarder reads and drops what it writes. So it never waits without limit for a program that it does not read. The wait for the kernel's last bytes had the same flaw, and has the same fix.

**Cost.** The answer is not carried, and its reader gets a reset. A client whose data is dropped so may close without seeing a reset, and then the forwarder exits with an error.

**Test.** `TestAStoppingForwarderDeliversToAProgramThatWritesBeforeItReads`.

**Set aside.** Cutting the connection after a stall, which loses the upload to any slow reader. Dropping from the start, which would let a client finish an upload that goes nowhere, where now it is blocked and reset.
