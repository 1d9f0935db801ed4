# An update by hand that missed the sample was made twice

**Showed.** A try updated an embedding by hand, and its closing barrier aborted. `iteration(n)` began it again, and the model was off by 0.48.

**Cause.** Only the first 256 elements of about 16 parameters were compared, and those rows had no gradient.

**First fix.** Every trained parameter's version was compared too, and the first element of each row of every embedding. A write through `.data` to any other element stayed unseen.

**Fix.** `Weights` takes a checksum of all the bits of this rank's shards, as each named iteration and each backward pass begins. The sample and the embeddings' rule are gone.
On a GPU it is the guard's sum of weighted words, in chunks of 4 MB, and stays on the device until a retry compares it. On a CPU it is a CRC-32 of each tensor.

| On one core, 256 MB | GB/s |
| --- | --- |
| The guard's weighted words, in chunks of 4 MB | 0.8 |
| The same in chunks of 256 kB, which would take a GPU 16 times the launches | 5.1 |
| A dot product of 64-bit words. Two changes of sign can cancel in it | 16 |
| That for each row of 4 KiB, and a CRC of those and of the signs (f00be76e). An independent check set two zeros to 2.0, which it missed in 610 trials of 5,000. Undone | three times CRC-32's |
| **CRC-32** | **5.3** |

**Cost.** On one core of a busy machine, 0.24 s for 1 GB in 8 tensors, 33 ms for 157 MB in 300, and 0.1 ms for 10 small ones. Not timed on a GPU.
A try that writes weights in place and restores them exactly is refused too.

**Test.** `test_a_try_that_has_updated_one_row_is_not_begun_again` and `test_every_bit_of_the_weights_is_read`.

**Found by** [an independent check](../check-of-the-client.md), as R14.
