# Upgrades: one encoding that can grow

Everything between nodes is a message of three extra bytes, its size and the protocol that it is written in, with new fields
only ever at the end. A message for one reader is written in the protocol agreed with that reader; one that is passed on is
written in its author's newest. We chose this because a node can then be upgraded or taken back at any moment, with no switch
for an operator to throw, and because it costs a chunk three bytes and no allocation. [docs/wire.md](../docs/wire.md#versions) has the rule.

## The problem

Handshakes compared versions, but no encoder was told the result, so the protocol went through five versions that each
needed the whole cluster stopped. Decoders ignored trailing bytes, which helped only the last thing in a frame: a row ended with
its work, so the two could not both grow, and a chunk's head, a stream's head and an acknowledgement were followed by data. The
commit package had its own reader, little-endian, and two version bytes of its own, and refused trailing bytes. So did `braid forward`.

## Options

Only the last was built; the others were judged on paper.

| Design | Why not |
| --- | --- |
| Tagged fields, as in Protocol Buffers | A tag for each of a link's eleven fields adds about half to the table, which is gossiped 25 times a second and already barely fits a frame. Its decoders allocate. |
| One protocol for the cluster, which an operator raises after the last node | A second step to forget, and going back needs it lowered first. |
| Only the connection's protocol, as in Kafka | Rows and plans are sealed by their author and passed on, so a relay cannot write them again for an older neighbour. |
| A size on every item of a list too | Two bytes for each of 1,024 links. A second list at the message's end does the same for nothing. |
| **A size and a protocol on each message** | Moving or dropping a field takes two releases. |

The protocol byte is in the message, though the handshake has agreed one, because a message can outlive the agreement: a chunk
that is written for a host, and arrives after that host has come back as another build, must still be read rightly.

## The test

`TestEveryNodeIsUpgradedAndTakenBackUnderLoad` compiles a second build with protocol 2, in which *every* message has a new field,
and which panics if a message of protocol 2 lacks it. It restarts all 13 nodes of a busy cluster into that build one at a time,
and back. On its first run, a job of fixed members with streams beside it did 145 steps, all verified, of which 12 were tried again, as
many as the hosts' restarts. An elastic job did 113, none tried again. The tests named `Frozen` hold protocol 1's bytes.

It does not try a second build that changes behaviour, nor TCP lanes, whose frames are the same and whose one-byte answers have no fields.

## What it found

- With the lag and the whole of each link, the largest view (32 sites of 256 relays and 4,096 hosts) had grown to 70,646 bytes,
  past a frame. Amounts are now three bytes, which is exact to one part in 65,536.
- Several tests forged packets at fixed offsets. Three bytes later some failed, but two would have gone on passing while
  testing nothing, since their forgeries no longer decoded.
