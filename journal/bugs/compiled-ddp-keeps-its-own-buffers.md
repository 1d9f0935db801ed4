# A returning site kept its written buffers, though the script had changed no attribute

**Found by** an independent check of [the fix that caused it](cache-is-taken-without-its-key.md).

**Showed.** Under `torch.compile(DDP(model))`, a site returned with a count of 0 in a buffer with `persistent=False`, and ended with another model. There was only a warning.
So it did if a module kept a second reference to the buffer, or if some layer had `spectral_norm` or was lazy.

**Cause.** Any changed attribute passed for a cache's key: the buffer itself, met through the copy of DDP's attributes in the compiled wrapper or through an alias, and what PyTorch sets in a pass.

**Fix.** A tensor that was an unsaved buffer at the first hand-over, or is a view of one, goes by which part of which buffer it is, and not by its values. That holds in the buffer's own module too.
Left out are the compiled wrapper's attributes, the weights that `spectral_norm`, `weight_norm` and `prune` compute, a lazy module's hooks, and the sizes that PyTorch's own layers note.

**Turned down.** To pass over every alias would miss a key that says which buffer is in use. An alias that is set anew whenever its buffer is replaced still counts, since it would not follow a hand-over.
BigBird picks its kind of attention in its first pass, which looks like any key: that [stays open](unsaved-buffers-stay.md).

**Cost.** None.

**Test.** `test_a_compiled_ddp_gets_what_has_been_written` and the two after it, in `test_elastic_unsaved.py`.
