# A list that was filled again changed a call under way

**Found by** an independent check of the clients.

**Showed.** Asynchronous `reduce_scatter` and `gather` calls that shared one Python list committed with later calls' tensors.

**Cause.** Braid's threads read the caller's list after the call had returned.

**Fix.** Every sequence among a call's arguments is copied as it is made.

**Cost.** None.

**Test.** `test_a_list_may_be_filled_again`.
