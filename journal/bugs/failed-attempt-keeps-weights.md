# A failed attempt's writes to trained parameters stayed

**Closed** by [running the script once](../run-once.md), which undoes nothing. The rest of this file is of the design before that.

**Showed.** A BYOL model moves its teacher in `forward()`, and the teacher still requires gradients. While one of two sites was launched again,
each failed attempt moved it once more. Both sites ended with the same wrong model, and no error.

**Found by** an independent check of the clients.

**Cause.** `Replica.begin()` took checksums only of frozen parameters, and copied none.

**Fix.** Each attempt copies the parameters that require gradients to host memory, and a failure puts them back. Three cases would make that wrong:
- An optimizer steps in the attempt. Before the `with` block and the first gradient that ends an earlier iteration, so the copy is taken anew, and the site stops if the next attempt steps there too. Any later, it stops at once, since the optimizer's tensors are not copied.
- Another part of the state notes the write. So if the weights have changed, the attributes and containers of the other parts go back too. The site stops if their tensors have changed, or a part that holds something opaque, such as an iterator. If the weights have not changed, the other parts are left alone.
- The script remembers that it has written. The site stops unless the attempt that commits changes again each parameter and value that was put back.

**A first fix tore the state,** as a second independent check found. It put back the weights alone, so Schedule-Free's `optimizer.train()` was undone in them but not in `param_groups`, and the model was wrong.
It told a repeated write only by versions, which miss `.data`. And it took a step inside the `with` block, on a module outside DDP, for an earlier iteration's.

**The second caused three more,** which a third check found: [an attempt was undone twice](undo-comes-before-the-scripts-own.md), [an attribute went back alone](attribute-goes-back-without-its-schedule.md), and [a meter stopped every site](held-object-stops-every-site.md).

**Not chosen.** Checksums, and a stop: every site has made the same write, so all would stop at the first fault, even for `max_norm` or a clamp.
Copying only what has been seen to change: the first write through `.data` leaves no sign. A copy as the `with` block begins: a state that is shared after a failure would hold what came before it.
Always putting back the other parts: a data loader cannot go back, and most attempts write no weight. Their `state_dict()` in each attempt: it may be slow, and lack the flag.

**Cost.** Host memory for one copy of each rank's trained shards, pinned under CUDA, and that copy in each attempt. Each attempt also looks through the other parts' containers, and takes checksums of their tensors, but for optimizers'.
A failure compares all weights with their copies. A script that perturbs weights only in some attempts, drawn anew for a retry, may be stopped.

**Test.** `test_aborts_change_no_bit_of_a_run` in `test_elastic_once.py`, in the forms `decay`, `new memory` and `moment`.

**Still open.** An optimizer's tensors are watched only by their versions, since checksums would read them all in every attempt. So a write to them through `.data` stays.
So does a write to the weights before a step that was put off from the last iteration, since the two cannot be undone apart. `test_no_write_of_a_failed_attempt_is_made_twice` is expected to fail.
