# Sealing once, from host to host

Encryption was hop by hop. Every relay, those of third sites too, could read gradients and forge them, since the end-to-end check had no key.
A crossing also made six cipher passes, which were 46% of busy relays' CPU. Now two hosts share keys that no relay has, and hops seal only headers.

## The design

**A share.** Each start of an endpoint draws an X25519 key from the system's randomness. It is never written down. Its public half is the process's *share*.

**Signed hellos.** Two hosts already trade hellos before any message, to learn each other's incarnation. Those now carry the sender's share and certificate,
and an Ed25519 signature, by the certificate's own key, of

```
"braid hello\0" | source host | destination host | both incarnations | number | type | the hello | share | certificate
```

The reader demands the cluster's authority, a certificate in date and not revoked, the role `host`, and the site and number of the frame's source.
Only then does it read the hello. It takes a share when it believes that incarnation, which needs the echo of its own challenge, as before.
So keys cost no packet and no round trip, and files of keys and certificates are as they were. A hello that gives the believed incarnation another share is refused.

**Keys.** `secret = HKDF-Extract(SHA-256, X25519(own, peer's))`, and for each direction and epoch

```
key = HKDF-Expand(secret, "braid packets\0" | sender's host, incarnation, share | receiver's host, incarnation, share | epoch, 16 bytes)
```

**Packets.** All but signed hellos and scouts are sealed with AES-128-GCM: chunks, streams, the commit, transfers, pings and acknowledgements.

```
source incarnation (8) | destination incarnation (8) | number (8) | type (1) | nonce (12) | sealed payload | tag (16)
```

All before the nonce is associated data. The key binds the two hosts. A packet is opened only under the keys of the believed process, and one that does not open is
dropped unacknowledged, so its sender sends it again. A packet of any other type that comes unsealed is dropped.

**Nonces.** A nonce is a count (6) and six random bytes. The count is one for the whole process: it rises with every packet to any peer, and nothing resets it. The epoch is the count / 2^20.

| After | No key meets a nonce twice, since |
| --- | --- |
| a resend or a reroute by a host | it is a new packet, with a new count |
| a resend or a reroute by a relay or a lane | that copies ciphertext, and seals nothing with this key |
| a restart, a copied disk, or two processes as one host | each process has its own share, and so its own keys |
| a peer's keys are dropped and agreed again | the keys are the same, but the count has gone on |
| a frame is sealed late, by its port's writer | the nonce goes with the frame, and a second reading of it panics |
| a running process is restored from a snapshot of its memory | the count does repeat. Only the random bytes differ: each packet has one chance in 2^48 |

**Rotation.** Keys change every 2^20 packets, so one seals at most 2^32 blocks. The receiver derives the epoch's key from the nonce, and keeps it only if the packet opens.
Shares change with each start. Renewing or replacing a certificate needs no restart and changes no share: a key that leaks from a disk does not reveal one.
As with TLS connections, agreed keys outlive a certificate's end, and whoever reads a process's memory can open what was recorded during that process's life.

**Revocation.** A host learns of one from its file or its relays, as before. At its next tick it drops the keys of every peer whose certificate is revoked. Messages
to that peer wait. A signed hello with a good certificate restores them.

**Keep-alives** to a confirmed peer are sealed, which saves 500 bytes and a signature. After two go unanswered they are signed. An answer takes the form of its question.

**Replays** are not stopped here. The transport has always delivered at least once, after any delay, and each layer above drops duplicates by name. A packet opens only for
the two processes that it was between. A relay that replays can make a dead host seem alive, and so delay a job, which it can also do by dropping.

**Scouts** keep the check that has no key. They must work before a hello has arrived, and they only steer the choice of ways, as tables and plans do.

**Scale.** State and work are for each peer that a host talks to, not for each host of the cluster: two signatures, up to four verifications and one X25519, once.

**The simulator** runs all of this with the real ciphers, and seeded randomness. Only certificates and signatures are stood in for.

## The hops

A hop seals the first 48 bytes of a long frame that holds a sealed packet. They have its route and the packet's header. The rest travels as it is, and its hash is in the
tag's associated data. Every other frame is sealed whole, as before: bundles, clear packets, and any whose route is too long for those bytes.

On a UDP lane the same is done to *every shard*, parity too. Reed-Solomon works on each column of bytes alone, so a frame's first 48 bytes follow only from
sealed ones, whichever shards arrive. No second tag is needed after reassembly. A damaged packet is dropped and repaired by its lane, as before.

## What a relay still can do

Drop, delay, replay and misroute; see headers, sizes and times; forge tables, plans, bounces and scouts. Relays also keep runs' records and hosts' last outcomes, so lying ones can
make hosts disagree about views and about whether a step committed. They cannot make any host take a byte that its peer did not send.

## An independent review of the design

It found the nonces, the binding of keys to both processes and the signature's label sound, and asked for these.

| Finding | What was done |
| --- | --- |
| A known peer's signature passed until the next tick after its revocation | It is refused at once |
| A session kept its first certificate, so revoking only a later key missed it | It keeps the latest that has signed a hello |
| With 8 bytes of count and 4 random, two clones that send 10^7 packets collide with a chance of 0.2% | 6 and 6: 4 in 10^8 |
| After a revocation, keys are restored without an echo, and the old share is forgotten | Left so. The hello needs a good certificate of that host. Keeping the share would lock the true process out if a thief had been believed first |
| The argument by columns fails for bundles and long routes; the flag that says "head only" must be authenticated | Those are sealed whole, and the flag is in the associated data. Tests cover each |

## The hash or GMAC

Both were built: GMAC over the tail is 82098898, and the next commit replaces it. For one packet of 1,440 bytes, sealed and opened (`BenchmarkHop`, three runs, a busy core):

| | ns | Finds |
| --- | --- | --- |
| AES-GCM over all, as before | 848, 855, 905 | any change |
| GMAC over the tail | 567, 589, 639 | any change |
| **XXH3 of the tail, under the tag** | 264, 332, 340 | accidents |

A crossing pays that three times: on two LANs and on the link. GMAC would stop a forged tail one hop sooner. But the forger must already see the packet and get ahead of it, and
whoever can do that can reset the lane's TCP connection, or drop the packet if on the path. Either way the host's own tag keeps the forgery out of any sum. So GMAC buys no promise, and the hash was chosen.

The plan's prototype had put both relays at 2.8 CPU-s a GB with the hash and 3.3 with GMAC, from 4.4. [The hash as built](stripes.md#what-each-change-gained) came to 0.64 of 9d5efc6, as predicted. GMAC was not timed in a whole run.

With 1% of packets corrupted on two links (`damaged` in `bench/costs.py`, but at scale 100, on four cores of a busy machine), a step took 2.78, 2.79 and 2.76 s, against 2.59, 2.72 and 3.11 s at 9d5efc6.
