# A TCP lane stayed up while its data connections were frozen

**Showed.** `tcp_lane_frozen_by_one_bit`, `tcp_lane_in_a_new_black_hole`, `tcp_lane_black_hole`.

**Found by** the independent checks before this round.

**Cause.** Any connection's answer kept the lane up, and nothing timed a connection out.

**Fix.** One rule for both: a connection is closed when its oldest frame has made no headway for 3 s and eight round trips. Headway is an answer, or bytes of that frame which the kernel has had acknowledged, so a slow link is not taken for a frozen one.

**Cost.** Data connections are dialled after the first has opened, so a TCP lane is ready one handshake later.

**Test.** `TestFrozenConnectionsAreReplaced` in `internal/relay/lane/tcp`; e2e `TestTCPLanesGetThroughANewBlackHole`.
