# A sum overflows if one site's own does (open)

**Found by** an independent reading of the manual's caveats.

**Showed.** Two ranks with 40,000 in float16 at one site, and two with -40,000 at another, sum to NaN and not to 0. With the site's own backend, an average also loses the last bits of float32 values below about 1e-35.

**Cause.** A site's sum crosses the links in the tensor's type. An average is scaled down before NCCL adds it, so that it cannot overflow.

**Fix.** None. Gloo and NCCL round each partial sum to the type too, and the overflow shows as infinity or NaN.

**Tried.** Only on paper. Sending wider partial sums doubles the bytes of every float16 gradient, and no type is wider than float64. Scaling them down loses the smallest values instead, and that would not show.

**Cost.** None.

**Test.** `test_a_sum_is_finite_if_the_whole_is`, expected to fail.

**Products.** An independent check found that 300 x 300 in float16 at one site, times 0 at another, is NaN. That is open, as the sum is. Within one site the product is now taken in float32 (`test_a_sites_product_is_rounded_once`).
