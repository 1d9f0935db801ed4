# Wider kernels, and where a host's CPU goes

Once relays no longer encrypt payloads, hosts are over half of the cost of a byte. The aim was 0.65 of 9d5efc6's.

## The profile

Two sites of one host each, on loopback, 1 GB of lossless float32 a step. It is flat:

| | % of a host's samples |
| --- | --- |
| AES-GCM, once each way | 14 |
| system calls | 13 |
| encoding; decoding | 8; 8 |
| copies in user space, most of them the first touch of cold memory | 13 |
| hashing `src` and `dst` again from memory, which the promises need | 7 |
| checks and sums | 7 |

The standard library's GCM has no VAES, and the design allows no other. So no one change could gain a third.

## What was built

Microseconds for a slice of 56 KiB, in cache: the best of five alternating runs on a busy machine, where runs differ by up to a third.

| Change | Work | Before | After |
| --- | --- | --- | --- |
| sieves of 64 bytes, with AVX-512's compress and expand | receive float32; bfloat16 | 4.7; 6.4 | 3.2; 4.2 |
| a check's lanes in AVX-512, with a prefetch | a leaf, raw float32 | 2.5 | 1.6 |
| that, and 16-bit terms widened in registers as they are added | a root, raw bfloat16 | 54 | 34 |
| all three | a leaf, and a root, lossless float32 | 12.6; 31.6 | 11.9; 28.9 |

The bits are the same on every processor: the AVX2 kernels stay, and the tests hold both to the portable ones.

## Not built

- Encoding straight into the frame. The copy's cost is the miss on the frame's memory, which the encoder would then pay.
- Reusing one section's sieves for the next. Ranking a sample is a fifth of a leaf's time, but the code would change.
- Splitting the endpoint's lock, which limits one host's rate and not its cost.

## Links of 100 Gbit/s

`scripts/study.sh waves -shrink 1 -hosts 16 -worlds 1 -steps 2 -gap 3s`, against a floor of 1.42 s:

| | First step | Second |
| --- | --- | --- |
| 8 lanes and 4 hosts | 2.37 | 2.37 |
| the file's 16 relays, at the default `lane_mbps` | 2.15 | 1.67 |

With eight lanes, each stops at the 96 MB that it may hold unacknowledged, at three quarters of the link. The first step starts with a twelfth of the capacity believed.
These are two steps each, so the file's own eight are not shown to meet 1.25 times the floor.
