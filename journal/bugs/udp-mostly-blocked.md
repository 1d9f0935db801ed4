# UDP that was nearly blocked kept TCP from standing in

**Showed.** `udp_mostly_blocked`.

**Cause.** One answered ping brought the UDP lane up, and that ended the TCP lane.

**Fix.** A UDP lane that keeps going down, or loses a tenth of its packets with no queue and delivers under 200 kB/s, is put on probation, and TCP carries meanwhile (`lane/probation.go`).
Counting only falls passed the case, and failed at 10 or 30 packets a second, and at 65 or 90% of loss, where the lane stays up. All of those now carry 5 MB in 2 to 9 s.

**Cost.** UDP is tried again after 6 s, and then up to 48 s, and each try costs about 2 s. A slow link that loses much of everything is tried over TCP about once a minute.

**Test.** `TestAPreferredLaneThatKeepsFallingIsPutOnProbation`; e2e `TestTCPStandsInForUDPThatIsNearlyBlocked`.
