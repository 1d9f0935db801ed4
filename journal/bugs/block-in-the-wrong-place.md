# `with diloco:` in the wrong place gave a wrong model

**Found by** [an independent check](../check-of-unequal-sites.md), which did as the error said: "put `with diloco:` around the loop". The code was never released.

**Showed.**
- With a block around each epoch's loop, the first block's end finished the run. The other epochs trained nothing, and nothing said so.
- With the block inside a generator that passes the iterations on, `zip` or a `break` left it suspended. Each site could save its own model, and was warned only later.

**Fix.** A block raises if an earlier one has ended the run early. An iteration is refused while the block's frame is a running generator's. That of a `contextlib.contextmanager` is suspended then, and is allowed.

**Test.** `test_a_block_for_each_epoch_does_not_train_only_the_first` and `test_a_generator_that_passes_the_iterations_on_cannot_hold_the_block`.
