# A host's data path

A host's state machines stay on one thread and only decide. All work on a collective's bytes is done outside their
lock: adding and coding by a pool of workers, and copying, hashing and sealing by the goroutines of each relay's
connection. We chose this because one lock over all of it held a host to about one core, and because it leaves the
simulator running the very same machines. It removed that limit. It did not by itself save CPU under a light load, where
[waking costs more than the work](#what-a-lightly-loaded-host-pays-for).

## The problem

On `one-host.json`, e57b9ff took 6.9 s where four hosts a site took 3.0 s. Codecs and the check of the sum then added to the work under the lock.

## Tasks, a lease and loans

- The engine turns each piece of work into a `Task` (`collective/task.go`). Package `workers` runs tasks four at a time, and
  wakes another worker for every eight that wait. In the simulator `Endpoint.Flush` runs them at once and in order.
- A step has a **lease**, which a running task holds for reading. `Detach` ends it, so it waits for at most one
  slice on each worker. We did not build the other way, which is to report a step's end only when its tasks have drained:
  every caller of `Detach` would have needed a state for "ending".
- The transport **lends** a chunk to its port (`wire/loan.go`), which copies it into the buffer that goes to the kernel, and hashes
  and seals it there. Cancelling recalls the loan. A frame that is still queued then gets a copy, rather than being dropped,
  because credit has been spent on it, and rather than being sent as zeros, which the far host would count as damage.
- Chunks are acknowledged before they are added, so the lock no longer holds senders back. Readers now pause when 512 are waiting.

`TestNothingTouchesABufferOnceItsStepHasEnded` ends a step in four ways after each of its tasks, with others running, and then overwrites
its buffers. It fails without the lease, and without the recall. (Its first version passed without the recall: no frame was ever queued at that moment.) The race detector cannot
see assembly, so `TestBuffersMayBeUnmappedAsSoonAsAStepEnds` also takes the pages away from real workers.

## Copies

| Of a raw chunk | e57b9ff | now |
| --- | --- | --- |
| out: from the rank's tensor to shared memory (only through the agent) | 1 | 1 |
| into a frame | 1 | 1, into the write buffer |
| into a TLS record, and from there into a batch | 2 | 0 |
| into the kernel | 1 | 1 |
| in: out of the kernel | 1 | 1 |
| into TLS's buffer, and from there into a frame | 2 | 0: it is opened into the frame |
| into `dst` | 1 | 1 |

TLS's copies went by sealing each frame as [one record of our own](../docs/wire.md#connections-internalsyssecure), under a key that TLS
exports, as UDP lanes always did. [Earlier](cpu.md#one-relay-at-full-rate) we thought that not worth its risk. The format is small, though: a length, a counter for a nonce, and no negotiation.
A compressed chunk is copied once more, from the encoder's memory into its frame.

## SIMD

In the first profile AES-GCM was 12% of a host, and copying another 10%. Go's AES does one block to an instruction, so a cipher of our own did four with VAES.
It has since been [deleted](one-writer.md); c445439 has it.

| GB/s, on a busy machine | standard library | VAES |
| --- | --- | --- |
| sealing 1,400 bytes | 2.2 | 6.0 |
| sealing 56 KiB | 2.8 | 8.7 |

The adder now uses AVX2, and the check of the sum AVX-512 ([since](smaller.md) AVX2 too). The adder's rounding to bfloat16 is deliberately other arithmetic than the
check's, which would otherwise explain its own faults. For float16 there is only one instruction, so that rounding stays in Go.

## What a lightly loaded host pays for

We expected fewer copies and faster sealing to halve a host's CPU on `larkspur.json`. They saved nothing that we could
see, and the check of the sum had been added meanwhile. At scale 1/10 a host is woken for nearly every chunk, credit and acknowledgement, and
on a virtual machine that, with cold caches, costs more than the bytes. So while one of the command's hosts has one processor, it now does all that
has come and then naps for the rest of 2 ms (`procs/nap.go`). A Go program that embeds an endpoint does not.

Scale 1/10, 4 relays and 4 hosts a site, 3 steps a run, timed alternately on an idle machine of 32 cores:

| all hosts' CPU-s for each GB of gradient | raw | lossless | mean sync, raw, s |
| --- | --- | --- | --- |
| e57b9ff, six runs | 44.4 to 54.6; median 48.0 | | 2.67 to 2.78 |
| workers, loans, records and SIMD | 58.0, 55.3, 52.2, 51.9 | 55.3, 53.8, 52.3 | 2.70 to 2.75 |
| **and rounds of 2 ms** | 33.5 | 35.9 | 2.92 (its first step took 3.21) |
| the same, held to one processor | 34.4 | | 2.78 |
| rounds of 4 ms; and held to one processor | 34.8; 30.6 | | 2.75; 2.72 |

Against e57b9ff's median that is **0.70 x raw, which misses 0.5**, and 0.75 x lossless, within 0.8; against its run just before each, 0.66 and 0.81. They are single runs. Longer
rounds gained too little to pay for their delay. What rounds cost in sync time is within the spread of these runs, and deserves more of them.

## Full rate

All at scale 1 with 4 relays a site, on the same machine. **The limits are missed.** The whole lab keeps about 25 of its 32 cores busy, half of that in relays and the emulator.

| | limit | before the lanes' new rate control | after it |
| --- | --- | --- | --- |
| `one-host.json`, mean, s | 3.0 | 4.91 | 6.06, 5.24; raw 6.53 |
| chunks resent | 1% | 3% | 3 to 6% |
| GB on the links in a step, where 12 would do raw | | 11.7 | 19 to 24 |
| the same with four hosts a site, s | | 3.73 | 4.40, 4.47, 4.07 |
| one endpoint, unshaped, Gbit/s each way | 20 | 11.5 | 12.4; raw 11.0 |
| its memory beyond the lab's copies of 3 GB | 6.3 GB | 2.3 GB | 1.6 GB |

A host uses about 4 CPU-seconds for each GB that it sends and receives, spread over copying, hashing, coding and checking, with none above a tenth.
We have not found why the links came to carry so much more; most of the chunks that are resent then arrive twice.

On unshaped links every drop was of a chunk whose host had 24 MB waiting at a relay. So we tried stamping that wait on the chunks, and
letting a direct path's window yield to it (d3229ff; the second column has it, but for the 4.07). It did not reduce resends by much (3,100 a step for 3,600, unshaped), and four
hosts took 4.47 s with it and 4.07 without, so it was removed. What stays is that a lane's credit is at most 8 MB, since 25 ms of a fast lane was more than a relay holds.

## The memory that crept

It was garbage, and not a leak. We traced the collector in e57b9ff's hosts, over 150 steps of three sites with 30 MB of shards a host:

| at, s | 22 | 114 | 230 | 350 | 447 | 567 |
| --- | --- | --- | --- | --- | --- | --- |
| heap before the collection, MB | 103 | 163 | 167 | 159 | 163 | 178 |
| and after | 92 | 94 | 95 | 94 | 95 | 96 |

The live heap is the lab's three copies of its shards. Go lets garbage grow as large as that, and a step leaves about 2.5 MB, so
there was a collection only every 90 to 120 s. Resident memory is the highest that the heap has been, and rose at each new record: 114, 172, 187, 193 and
203 MB at steps 0, 20, 40, 80 and 140. The [earlier search](final-check.md#the-soak) used shards too small to show it, and our guess of pooled frames was wrong.

The command's hosts now allow 24 MB of garbage, or an eighth of the live heap (`procs/garbage.go`). The same run then reached 143 MB by step 30, and stayed there to step 150. A Go program that embeds an endpoint and keeps tensors on its heap should lower `GOGC` itself.
