# A stopping forwarder cuts an upload that needs more than 3 s to arrive

**Found by** two tests that failed on a busy machine.

**How it showed.** A client has written and closed, and its bytes are still crossing when the far forwarder is told to stop. The destination gets a reset, and the near forwarder exits with an error when it stops.

**Cause.** The end comes behind the data, so the far forwarder cannot tell such a client from one that goes on writing. It looks ahead for 3 s, or until a gap of half a second.

**Fix.** None yet, and none has been tried. The stopping forwarder would have to ask the other whether its program has ended, which needs a new message.

**Test.** `TestAStoppingForwarderWaitsForAnUploadThatHasEndedOnASlowLink`, which is expected to fail.

**Set aside.** A longer look, which only moves the limit, and delays every stop that has an open connection.
