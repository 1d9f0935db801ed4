# UDP that was nearly blocked kept TCP from standing in

**Showed.** `udp_mostly_blocked`.

**Found by** the independent checks before this round.

**Cause.** One answered ping brought the UDP lane up, and that ended the TCP lane.

**Fix.** A UDP lane that keeps going down, or for 3 s loses packets with no queue and delivers only a trickle, is put on probation, and TCP carries meanwhile.
Counting only falls passed the case, and failed at 10 or 30 packets a second, and at 65 or 90% of loss, where the lane stays up. Those now get TCP too.
The first limit, 200 kB/s, also caught a policer of 2 Mbit/s a flow. TCP then carried during the lead's turns at UDP, and the lane stayed on probation where more ports would have served. A turn now counts only its own way, and forgets TCP's rate at once.
An independent check shaped UDP to 64 kbit/s, with a queue, and TCP was never tried. So a lane of under 100 kB/s that has been full for 10 s is put on probation too.

**Cost.** UDP is tried again after 6 s, and then up to 48 s, and each try costs about 2 s. A slow link that loses much of everything is tried over TCP about once a minute, and any other that is slow and full for 6 s in ten minutes.

Probation has since been replaced by [a comparison with TCP's pings](../ways.md).

**Test.** `TestTheSecondLaneStandsInForOneThatKeepsFallingOnlyIfItDoesNotFallToo`, `TestUDPIsBlockedOnlyByWhatTCPDoesNotMeet`, `TestAQueueIsUDPsOwnIfPingsDoNotMeetIt`; e2e `TestTCPStandsInForUDPThatIsNearlyBlocked`.
