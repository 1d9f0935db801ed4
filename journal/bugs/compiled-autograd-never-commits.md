# Under compiled autograd no step committed, and no failure was raised

**Showed.** After a rank's death, the other's `backward()` returned with its own gradient alone, in every later iteration, and its optimizer applied that. With no fault, one step stayed open for the whole run, and the guard never compared.
PyTorch's public switch for it crashed sooner, in Braid's hook on the registration of modules.

**Found by** an independent tester of the clients.

**Cause.** A pass's step is ended, and its failure raised, by a callback at the end of the pass, which compiled autograd drops.

**Fix.** A call inside such a pass raises at once, and says what to do. The hook is kept from being compiled.

**Tried.** Nothing else. Making each call a step by itself would give right sums, but no guard and no safe retry.

**Cost.** Compiled autograd cannot be used for a pass that makes calls between sites. A compiled model still can.

**Test.** `compiled_autograd_is_refused` in `setback_ranks.py`.
