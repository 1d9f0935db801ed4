# An abort wrote to memory that the script had freed

**Found by** an independent check of the PyTorch client.

**Showed.** Under FSDP1, another site's death was a segmentation fault at the healthy one.

**Cause.** The undo put back an output whose storage had been resized to nothing.

**Fix.** It passes over such an output.

**Cost.** None.

**Test.** `test_an_abort_passes_over_an_output_that_has_been_freed`.
