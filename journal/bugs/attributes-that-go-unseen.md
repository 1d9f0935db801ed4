# A site that returns may lack a change to its modules, with no error

**Found by** [an independent check](../check-of-run-once.md).

**Showed.** A script changes a module once, in iteration 1, in a way that no `state_dict()` holds. A site is killed in iteration 7 and launched again.
It trains on without the change, and its gradients count. All sites end with the same weights, which are not those of one process, and the returning site's model computes something else with them.

| The change | Why it goes unseen |
| --- | --- |
| A number, while another module of that class has one of that name which is each site's own | Values are compared by class and name, so all of them count as each site's own |
| A tensor of over 256 elements that is no buffer, such as a mask | It is too large to be read in every iteration |
| A function, such as an activation | It is no plain value |
| Any attribute, under DiLoCo | Only `Elastic` compares attributes |

**Fix.** Each value is compared by its module and its name, whatever its kind, and under DiLoCo too: see [unequal sites, and the last wrong answers](../client-gaps.md#attributes).

**Test.** `test_unseen_attributes.py`.
