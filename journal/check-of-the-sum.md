# Checking the sum

Each stage between an input and a result has the strongest check that suits it: an exact hash wherever bytes should not change, a linear check
across each adder, and a bound on every element across each lossy rounding. We did not use one linear check from leaf to root, because it would have to
allow for every rounding on the way, and could not say which host was wrong. [The promises](../docs/arithmetic.md#the-check-of-the-sum) say what it cannot see.

## The problem

Sites compared digests, and a wrong sum is the same everywhere. One bit flipped in a partial sum inside a host committed 1+1+1=2.
A reduce-scatter's results were not hashed at all, and a bit flipped in `dst` before the vote left sites different.

## The options

The check may raise no false alarm, so it must allow for all roundings going the same way. That grows with the count of elements, while the effect of a lost term
grows only with its square root. In typical elements, for one of 16 lanes of a full slice:

| | allowed | a lost term, about |
| --- | --- | --- |
| leaf to root, int4 over six sites (worked out) | over 1,000 | 20 |
| each adder, allowing for bf16's rounding (built first) | 7 | 20 |
| **each adder, which accounts for its rounding** | 0.002 | 20 |

We thought the second was enough. Then the simulator's planted `adder-bit-flip` committed a bf16 sum in which one element had dropped to nearly zero.
So the adder now sums what its rounding lost, from a second conversion by other code, and the check is as tight as float32 for every type.

- The sums are kept in float64, so nothing overflows, and travel as float32 shares of their magnitude. With the hash that is 90 bytes a partial sum.
- An adder hashes its sum before its last check, where it can, so that damage is never hashed as sound.
- `dst` is hashed again in batches while the last chunks are on their way. Doing it all at the vote would add a pass over the whole result to the wait.
  A flip after that is never seen, and no design can see it.

## What it costs

Nothing that we can time: 2.38 s with it and 2.40 s without on the main job, and 1.06 s either way with int4, in [one run each](compression.md#measured).
With int4 the hosts used 4.1 CPU-seconds a GB against 3.4; with lossless the difference was within the noise.
The planted bug `unchecked` switches it off, but leaves its bytes and the results' first hash.

## Later

Every reduction is now also [made twice](bugs/adder-errors-that-cancel.md).
