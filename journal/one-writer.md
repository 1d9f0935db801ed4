# One writer for each connection, and other limits of a lane

## A forged record sent the heap

A TCP lane wrote frames under our own records, and read its answers through TLS. One forged record makes TLS write an alert *from the goroutine that reads*.
Both writers filled the same `iovec` of `rawio`, which is documented to allow one writer. If the kernel saw the alert's address with the frame's length, it sent what followed
the alert in the heap, in the clear. An outside review found it; the race detector would have, had any test forged a record.

The wrong belief was that a connection which we only read through TLS is only read by TLS.

| Option | |
| --- | --- |
| a lock in `rawio` | closes the leak, and leaves two writers on one connection |
| **answers are frames too, and TLS writes through the ordinary `net.Conn`** | TLS is not called at all on a connection of frames, and cannot reach `rawio`'s writer on any |

`TestAForgedRecordMakesNoSecondWriterOfFrames` fails on the old code without needing the race to be lost.

Our own AES-GCM went with it: 377 lines, half of them assembly. It had proved correct, and saved 10 to 13% of a relay's CPU, but no time on a full link. Nobody should have to trust it.

## Packet numbers

The suspicion was right. A packet's number has 40 bits, beside the lane's ID, and the 41st was or'ed into that ID: after 15 days at 10 Gbit/s, half of all lanes would have
gone silent. Now only the low bits travel and the receiver supplies the rest, as in QUIC. The nonce has all 64. Frame IDs and credit already wrapped, with tests;
the other counters of lanes, relays and the transport have 64 bits, or are only compared for equality.

## Control frames

They had unlimited priority in three places: a relay's queue, a lane's pace, and a LAN port. Now a lane lets them go ahead for at most half of its time
(`lane.Precedence`), and whenever it asks for a chunk it gets one. Each write of a LAN port takes from both its queues. A special case went,
by which a lane that control frames had run into debt sent them with less parity; urgent parity simply provides for at most 10% of loss.
