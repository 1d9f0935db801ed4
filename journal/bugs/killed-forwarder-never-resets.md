# A stream's reader was never told that the far process had died

**Showed.** `killed_forwarder_never_resets`: with every link working, the program at the far end of a killed forwarder got nothing, for ever. So did
the reader of any stream.

**Found by** the independent checks before this round.

**Cause.** Only a new process for that host broke a stream.

**Fix.** A host holds an idle connection, a lifeline, to two of its relays, and names its process on it. Only the end of the process, or of its
endpoint, closes that cleanly. The relay then lists the process in its site's row, and every endpoint breaks its streams with it.

The first version dialled them in the background, and missed a process that was killed in its first second. They now come before a host attaches.
Two simpler ways were rejected. A host that its row does not list may only be paused or cut off, which must only delay. And its usual connections say
nothing, since both ends give them up after a short silence. A machine that loses power still cannot be told from one that is paused, and is waited
for.

An independent check found that this fix had caused a bug: a host that learnt of its relay's revocation closed the lifeline cleanly, was taken for
dead, and lost a message. Such a close is now a reset (`TestALifelineToARevokedRelayDoesNotEndAsADeadHostsDoes`). It also found [a death that no relay
sees](death-that-no-relay-saw.md).

Another found that a proxy between host and relay, which closed an idle lifeline or was restarted, made a live host pass for dead, and its streams were reset. The host now says from which address it calls.
If the relay sees another, it believes only a goodbye that the host has written (`TestAProxyThatClosesALifelineIsNotTakenForItsHost`).

**Cost.** A process that is killed behind a proxy, or behind NAT of its own address, is waited for as a silent one is. A change of protocol: an eighth purpose, and a list in the row, of about 6 bytes for each host that has ended in the last 30 minutes ([older ones come and go](relays-forget-a-death.md)). Two
idle connections for each host.

**Test.** `test_a_reader_waits_for_a_paused_sender_and_is_told_of_a_killed_one` in `python/tests/test_last_send.py`.
