# A future's `then()` waits for the call

**Showed.** What is left of `get_future_blocks`: outside a backward pass, a rank that adds a callback and then sends what the others need before they call deadlocks until the timeout.

**Cause.** Callbacks run on the caller's thread.

**Open.** On another thread, a callback's collectives would race with the caller's, and could be summed with the wrong ones. Giving that thread steps of its own has not been tried.

**Cost.** None.

**Test.** `test_a_callback_can_be_added_before_the_other_sites_have_called`, expected to fail.
