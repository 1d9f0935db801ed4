# int8 and int4

A job that asks has each partial sum rounded to 8 or 4 bits, in blocks of 32 that share a 16-bit scale. The scale is rounded *down*,
so no value grows, and an average stays finite with no clamp. A slice that holds an infinity or a NaN travels exactly. int8 trained a small model as
well as exact sums did; int4 was measurably behind, and error feedback did not help it. [The promises](../docs/arithmetic.md#codecs) state the bounds.

## Choices

- **Rounding the scale up** is usual, and can overflow at the top of the range. Cut down to eight bits of mantissa, it is short by under 1/256,
  which is less than int8's half step. So the bound is the same.
- **A mark for a block that is not finite** would turn 32 values into NaN, and lose an infinity's sign. Falling back costs only the bytes of a step that will be skipped.
- **A chunk decodes to the step's type**, and is then added in float32 like any other. That is one adder and one check for every codec,
  and for bf16 one more rounding of at most 2^-8.
- **The residual is per host and slice**, whatever the tree, because each host rounds each slice once. It has two buffers, which a commit swaps.
  It could carry an average past the largest value, so such a slice is added again without it.
- Operations under 4 KiB are not rounded: they are losses and counts.

Random trees found that a *weighted* f16 average of finite inputs could be infinite, with any codec, as [averages.md](averages.md) had warned. It is now clamped.

## Training

![Loss curves](../bench/results/loss-curves.svg)

`make loss-curves` trains a GPT of 120,000 parameters over six sites, through real agents, for 200 steps of AdamW. Each batch is the whole training set of
24,576 characters, so there is no sampling noise at all. The table has the training loss above lossless with the same seed, for seeds 1, 2 and 3.

| | gradients off by | step 25 (loss 2.90) | step 200 (loss 1.11) | held out, mean |
| --- | --- | --- | --- | --- |
| lossless | | | | 3.086 |
| raw, which differs only in the order of adding | | 0, 0, 0 | -0.018, 0.020, -0.014 | 3.093 |
| int8 | 0.63% | 0.0001, 0.0001, 0.0001 | -0.016, -0.001, -0.019 | 3.095 |
| int8, feedback | 0.96% | 0.0001, 0, 0 | 0.005, 0.007, 0.001 | 3.059 |
| int4 | 11% | 0.0035, 0.0042, 0.0030 | -0.022, 0.016, 0.032 | 3.057 |
| int4, feedback | 17% | 0.0074, 0.0083, 0.0066 | 0.018, 0.017, 0.009 | 3.051 |

To step 50, the codec's error is all there is to see. After that even the order of adding moves the loss by 0.02, and hides it.
We expected feedback to help. It does make the mean of 40 steps over ten times nearer, but each step is half as far off again, and with AdamW the early
loss was twice as far behind. The model overfits, so the held-out loss says little. None of this shows that int4 is safe for a large model.

## The time that is left

int4 sends for about 0.3 s and takes 1.06 s; the commit is 0.15 s of it. These are means of six steps of `larkspur.json` in the simulator:

| | int8 | int4 |
| --- | --- | --- |
| as it was | 1.27 | 1.03 |
| a tree's height costs 4 times as much; 10 times | 1.32; 1.27 | 0.94; 0.95 |
| **it costs more as the last step was shorter, up to 5 times** | 1.26 | 1.00 |
| and parity only in the last 0.25 s | 1.28 | |
| and a window of 0.6 the size | 1.24 | |
| and results do not yield to sums | 1.40 | |

We kept the third, which leaves long steps as they were. On real processes it took int8 from 1.37 to 1.33 s and int4 from 1.09 to 1.06 s, in one run each.
Both still miss their limits, by 2% and 1%. Two things are left: every chunk of so short a step is urgent, and parity and headers on a frame of six packets make
426 MB of chunks into about 600 MB; and some 150 chunks a step are sent again, for a reason that we had not found. [delay.md](delay.md) takes up both.
