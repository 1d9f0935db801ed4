# A process that dies while its relays are down is never missed

**Showed.** An independent check killed a site's relay, then a forwarder there, and started the relay again. The reader at the far end got nothing. So
it is when a machine loses power, or both relays that saw an end restart before they have told of it.

**Cause.** Only the end of [a lifeline](killed-forwarder-never-resets.md) shows that a process has ended, and nobody was there to see it.

**Open.** To every other node this looks exactly like a host that is paused or cut off, which must only delay. So it cannot be fixed with what they
know. It would take a limit on silence that the caller chooses, or a witness on the host's own machine. The stream is broken as soon as that host
starts again.

**Cost.** None.

**Test.** `test_a_reader_is_told_of_a_sender_that_died_while_its_relays_were_down` in `python/tests/test_last_send.py`, expected to fail.
