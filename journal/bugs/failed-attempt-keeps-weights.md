# A failed attempt's writes to trained parameters stayed

**Showed.** A BYOL model moves its teacher in `forward()`, and the teacher still requires gradients. While one of two sites was launched again,
each failed attempt moved it once more. Both sites ended with the same wrong model, and no error.

**Found by** an independent check of the clients.

**Cause.** `Replica.begin()` took checksums only of frozen parameters, and copied none.

**Fix.** Each attempt copies the parameters that require gradients to host memory, and a failure puts them back. Two cases would make that wrong:
- An optimizer steps in the attempt. Before its first gradient that ends an earlier iteration, so the copy is taken anew. After it, the site stops, since the optimizer's state is not copied.
- A script writes before the `with` block, and remembers that it has. The site stops if the next attempt does not write there again.
  Versions tell this, so a write through `.data` is undone like a buffer's, with no error.

**Not chosen.** Checksums, and a stop: every site has made the same write, so all would stop at the first fault, even for `max_norm` or a clamp.
Copying only what has been seen to change: the first write through `.data` leaves no sign. A copy as the `with` block begins: a state that is shared after a failure would hold what came before it.

**Cost.** Host memory for one copy of each rank's trained shards, pinned under CUDA, and that copy in each attempt.

**Test.** `test_elastic_traces.py`: a run with drawn failures has the bits of one with none.
