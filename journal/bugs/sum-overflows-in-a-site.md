# A sum or a product overflowed if one site's own did

**Found by** an independent reading of the manual's caveats; products, by an independent check.

**Showed.** Two ranks with 40,000 in float16 at one site, and two with -40,000 at another, summed to NaN and not to 0. So did 300 x 300 at one site, times 0 at another.
With the site's own backend, an average also lost the last bits of float32 values below about 1e-35.

**Cause.** A site's result crossed the links in the tensor's type. An average was scaled down before NCCL added it, so that it could not overflow.

**Fix.** A result is out of range only if the whole is (`_range.py`).
- A site's ranks tell each other whether any holds an element that is not finite. If so they add again, scaled down. The shard goes to the agent with a `shift`, and enters the sum as a scaled partial sum always has. No other site need know.
- The site's own backend adds unscaled. If anything is not finite, Braid's threads add that tensor again.
- A product travels as fractions and exponents.

**Set aside.** Wider partial sums double the bytes of every float16 gradient, and no type is wider than float64. Always scaling loses the smallest values, and that would not show.
A second round between sites would come after the step was sealed. An error would stop every run that scales its loss, since that counts on infinities.

**Cost.** For each sum of floats at a site of several ranks, one more small exchange and one more reading of the shard. A sum that holds an infinity or a NaN is added twice, off the GPU.
A product of floats takes 16 bytes an element. The agent's protocol has version 4, so the new package refuses an older agent. Go has `Group.Scaled`. None of this has run on a GPU.

**Test.** `test_range.py`, and `TestAScaledInputCountsItsTimes`.
