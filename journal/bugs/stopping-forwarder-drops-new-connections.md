# A forwarder's orderly restart dropped new connections

**Found by** an independent check of the clients.

**How it showed.** Clients wrote a record and closed while the far forwarder was stopping on SIGTERM. None of ten arrived. After SIGKILL all did.

**Cause.** A stopping forwarder closes its port and resets the streams that it has not answered, while its endpoint lives on. The near one took either as final.

**Fix.** Until the far forwarder has answered, none of the program's data has left, so the near one calls again. A far one whose own stop cuts its dial short resets the stream, and gives no refusal.

**Cost.** A tunnel through a host whose program is no forwarder waits, with a warning, where it was reset. A destination may see an empty connection that is reset before the real one.

**Test.** `TestANewConnectionWaitsForTheNextForwarderWhileOneStops`.

**Set aside.** Calling again while the near forwarder is stopping too: two that tunnel to each other would each wait for the other's successor. It exits with an error instead.
