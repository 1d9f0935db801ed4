# A closed group's receive wrote an old checkpoint into live weights

**Found by** an independent check of the Python client.

**Showed.** A torchft replica was healed in place by one that froze, and then by another. When the first woke, its checkpoint replaced the newer weights.

**Cause.** Closing or aborting a group left its receives waiting, and their streams open.

**Fix.** Both first withdraw the group's receives, which then raise.

**Cost.** None.

**Test.** `test_closed_groups.py`.
