# Queued calls share a step

**Decision.** Behind a lone call travels a count: the least number of lone calls that any rank has queued. So many join *the same* step, and another count goes with them, until one is 0.
The code is `Pipeline._share` and `_sharing.py`.

## The problem

A distributed optimizer, or a hand-written outer step, starts its buckets with `async_op=True` and then waits. Each was a step, with its own start and its own commit.
Thirty of 1.2 MB took 13.4 s, or 9.1 once small steps were shorter, and 1.5 s between `begin()` and `commit()`. Only calls of up to 1 MiB shared, and only in the step *after* a reduction's.

A rank cannot tell by itself where a step ends. One may wait for its first call while another has made all thirty and is asleep, or in a call of Gloo's. Both are right scripts.

## Options

| Option | Result |
| --- | --- |
| End the step where the script first waits | Not built. Ranks wait, poll and block at different points, and a rank that is blocked outside Braid ends nothing |
| Send all that is queued, and fall back after a mismatch | Not built. It makes aborts a normal event, and wastes the bytes |
| Raise the old limit of 1 MiB, and count in one step for the next | Not built. The first call pays a whole step, by arithmetic 1.3 times for thirty buckets. Ten scalars, which worked so already, took 1.9 times |
| **The count comes back inside the step, and 0 ends it** | At most one delay more than a step of the same calls. Calls that come 30 ms apart miss the first count, and take a second step |
| The same, and a step of over 1 MiB waits for more calls while its bytes travel (080dfe5d) | No better, and a call that is polled takes a delay more. Removed |

Timing decides how many calls a rank offers, and so how fast the script runs. It never decides what is summed with what: all ranks take the same minimum.
No step waits for a call that has yet to be made, so there is no new way to hang. A rank that offers nothing knows the minimum, and does not wait for it: a blocking call takes as long as before.

`python/benchmarks/queued.py`: three sites, a round trip of 150 ms, 150 Mbit/s, on an idle machine of 32 cores. Seconds, as the range of three alternating runs.
Calls without gaps were timed only with the waiting built in, which they never reach, as the script is waiting for them by then.

| Calls | Before | After | Waiting for more | In one step |
| --- | --- | --- | --- | --- |
| 30 all-reduces of 1.2 MB | 9.11 to 9.19 | as the next | 1.61 to 1.64 | 1.44 to 1.61 |
| 30 broadcasts of 1.2 MB | 8.79 to 8.89 | as the next | 1.62 to 1.68 | 1.53 to 1.61 |
| 30 all-gathers of 1.2 MB | 7.66 to 7.72 | as the next | 1.04 to 1.12 | 0.88 to 1.04 |
| 3 all-reduces of 12 MB | 2.11 to 2.29 | as the next | 1.47 to 1.50 | 1.44 to 1.52 |
| 200 broadcasts of weights and biases | 47.6 to 47.7 | as the next | 1.38 to 1.43 | 1.36 to 1.51 |
| 10 scalars | 0.49 to 0.53 | as the next | 0.32 | 0.24 to 0.26 |
| 30 all-reduces of 1.2 MB, 30 ms apart | 9.15 to 9.22 | 1.87 to 1.91 | 2.12 to 2.19 | 1.55 to 1.60 |
| 6 all-reduces of 6 MB, 200 ms apart | 3.26 to 3.29 | 2.32 to 2.37 | 2.23 to 2.34 | 1.78 to 1.98 |
| 1 all-reduce of 3 MB that is polled | 0.40 to 0.42 | 0.38 to 0.41 | 0.46 to 0.48 | 0.38 to 0.41 |

Waiting for more used up its eight counts before the last call came, and then began a second step late. With 64 counts, on a busy machine, the two cases with gaps took 1.16 and 1.11 times one step,
against 1.23 and 1.31 without waiting. That did not pay for one more rule, the polled call's delay, and a first call that may be held eight times as long.

## What it costs

- **The first call completes only with the last.** A script that queues every layer's all-gather, and computes on each as it comes, now waits for all. Each had cost it a whole step.
  Handing over results before the commit would have broken the promise that a complete call has committed.
- **Memory.** A step holds four times its bytes, where thirty steps held four times one bucket. So each rank bounds its own offer, by 2 GiB and by a quarter of its host's free memory.
- **`Job.commits` no longer counts calls.** A rank that joins again finds its place by it, so in such jobs only 1 MiB shares a step.

## Wrong guesses

- *A count of eight bytes overtakes the buckets.* It waits in the host's queue with them: behind 36 MB it came back after 0.8 to 1.0 s, and not 0.075. So each later count is sent ahead of the calls that
  the last has added.
- *Each call's own wait has the timeout, so a long step needs no more.* A broadcast's root has its results at once, and waits for everything in its commit. A hundred broadcasts of 1.2 MB at 40 Mbit/s,
  with a timeout of 4 s, aborted where each alone would not. A timeout for each call would let a silent site hold a step for hours, so the step gets a second for each megabyte.
- *A count would slow a broadcast.* That was why only reductions had one. A lone broadcast already took a scalar's time, and with a count takes 0.161 to 0.164 s against 0.157 to 0.158. A barrier would be slower, and has none.
- *The drawn programs covered shared steps.* In 400 of them no call had shared one. `Burst` in `programs.py` now draws long runs of calls that are waited for later.

Their new seeds also found an older fault. The root of a broadcast, inside a longer step, copies its tensor onto itself. PyTorch refused that for a slice of a single row, whose stride `reshape()` had changed, and the job ended.

## A trainer's iteration

Commits in one iteration of the examples, at three sites of two ranks:

| | Logging seldom | Logging every iteration | They are |
| --- | --- | --- | --- |
| Hugging Face's Trainer, DDP | 3 | 5 | the count of tokens, DDP's broadcast of buffers, the gradient; the loss, the count of operations |
| TorchTitan, HSDP | 4 | 7 | the count of tokens, two backward passes, whether the loss is finite; three metrics |

None is queued: the script waits for each before it makes the next, so sharing saves nothing here. A count of tokens divides the loss, and must come first.
DDP's broadcast could stay open for the gradient, and once did, but a rank that validates alone makes it an iteration early. What remains is to make a small step shorter.

## Saying that a step is coming

The start of a backward pass is late notice: DDP's first bucket follows within a few layers, and a probe wants 0.9 s. So `_forecast.py` also speaks at each forward pass, with the time that it was from there
in the last iteration. What that gains under PyTorch has not been measured.
