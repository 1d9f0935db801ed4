# A stopping forwarder cut an upload that needed more than 3 s to arrive

**Found by** two tests that failed on a busy machine.

**How it showed.** A client has written and closed, and its bytes are still crossing when the far forwarder is told to stop. The destination gets a reset, and the near forwarder exits with an error when it stops.

**Cause.** The end comes behind the data, so the far forwarder could not tell such a client from one that goes on writing. It looked ahead for 3 s, or until a gap of half a second.

**Fix.** Before it cuts a connection, it asks the other forwarder, on a stream of its own. That asks its kernel. If the program has ended, or the other forwarder has done with the connection,
the stream will end by itself, and the stopping one waits for that. It goes on reading ahead meanwhile, so that an end that turns out to be a reset waits for no reader.

**Cost.** The handshake has a port and an ID more, and a forwarder takes one free port. A stop beside an open connection takes two round trips more, and 30 s more if the other host is silent,
or its program is on another machine and is blocked. After those 30 s it cuts, and a loss is reported as before. Beside a forwarder of 0.2.0 nothing has changed.

**Test.** `internal/run/forward/inquiry_test.go`.

**Set aside.** A longer look, which only moves the limit. Telling the other forwarder to cut its open connections: that would also cut what is on its way to them.
A first form answered from the kernel alone. Two stopping forwarders whose programs closed a moment too late would each have waited for the other.
