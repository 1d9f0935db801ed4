# Bugs found by reading the core

The core was written before its tests. It was then read line by line, asking of each queue what
bounds it, of each buffer who owns it, and of each wait what ends it. A suspicion became a test first,
and a fix only once the test had failed. None of these could give a wrong byte.

| What was wrong | How it showed | Fix | Test |
| --- | --- | --- | --- |
| A fast reader's window could be the whole receive pool. When it stopped, every other stream of the host got one chunk at a time. | 20 MB beside the stalled stream did not pass in 50 round trips | A stream is granted at most two thirds of what the others leave | `TestAFastReaderThatStopsStallsOnlyItsOwnStream` |
| Each unread chunk kept a whole pooled buffer | 160 kB in writes of 8 bytes held 41 MB; 412 kB in writes of 2,100 held 13 MB | A piece that fits joins the last buffer | `TestSmallWritesThatAreNotReadCostLittleMemory` |
| A leader gave trees to operations strictly in its own order. Members that waited for one group's result before starting another's hung the step. | A 4-byte all-reduce never ended | An operation that everyone has begun overtakes one that somebody has not | `TestGroupsDoNotWaitForEachOther` |
| A relay forgot a host for good if a second process came and went under its name | Chunks dropped as `no_host`, with the host attached | The newest connection that is left takes over | `TestAHostGetsItsTrafficBackWhenANamesakeLeaves` |
| A fetch's name held a field that nothing checked, and each new name made a copy of the result | 1 MB for each 57-byte request | The field must be zero | `TestFetchingOneResultOverAndOverCostsBoundedMemory` |
| Resets for a peer that opened streams, broke them and acknowledged nothing piled up | 44 MB for 150,000 | Its opens are refused while it owes too many acknowledgements | `TestAPeerThatBreaksStreamsAndNeverAcknowledgesCostsBoundedMemory` |
| A TCP lane kept every frame for a partner that read and never answered | It took all 20,000 offered | 512 a connection | `TestAPartnerThatNeverAnswersCostsBoundedMemory` |
| When a long path's MTU shrank, the lane went down before it drew that conclusion, came up with the old size, and so on for ever. On any path, packets of 1,300 bytes that still fitted hid the loss of those of 1,470. | Nothing delivered | A lane that fails searches again; a doubted size is tried with probes of exactly that size | `TestSurvivesAShrinkingMTU` |
| Random loss of middling packets on a jumbo path passed for a shrinking MTU | Frames given back and sent twice | The same probes | `TestRandomLossIsNotTakenForAShrinkingMTU` |
| Each poll with nothing to send put off the ping that follows the last packet, up to 25 ms, and the sender spun meanwhile | A lost last packet took 73 ms on a 30 ms link | Idle time is kept apart from the pace | `TestALostLastPacketIsRepairedInOneRoundTrip` |
| An unknown `Reduction` was taken for `Sum`; `Fetch` did not check its group | | Both are errors | `TestAWrongCallAbortsTheStepAndSaysWhy`, `TestARestartedHostFetchesTheLastResult` |

The faults in the lane's rate control are in [rate-control.md](rate-control.md).

## What was looked for and not found

No data race, lock inversion, leaked goroutine or frame released twice. Since the last would corrupt
another owner's data, `Frame.Release` now panics on it, so every test and fuzz target checks for it.

Fuzzing found nothing in first runs of 4 to 15 s a target. Random bytes never get past a seal, so the
targets for the transport, streams, collectives and the UDP sender alter real conversations in
flight, and seal them again.

## Limits that remain

- Bounds are for each connection, lane or peer. A relay does not limit how many connections one
  certificate may hold; revoking it closes them.
- Several stalled streams that had all been fast can still fill the pool between them. The rest then
  advance a chunk at a time.
