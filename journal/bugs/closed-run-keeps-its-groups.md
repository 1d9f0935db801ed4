# Each elastic run left two Gloo groups behind

**Showed.** A campaign of 500 elastic loops in one process, at sites of two ranks, ended with 1,600 threads in each rank.

**Found by** the project's own drawn tests.

**Cause.** A `Sync` made its two channels with `new_group()`, which PyTorch keeps until it is told to destroy them.

**Fix.** Braid makes them itself, and `close()` frees them. Destroying PyTorch's would not do: 2.11 gives the next group the same name, and it would find the old addresses in the store.

**Cost.** None. A channel whose neighbour has died amid an exchange is freed only with the `Sync`.

**Test.** `a_closed_sync_leaves_no_threads` in `place_ranks.py`.
