# A future's `then()` waited for the call, and its `done()` hid an abort

**Showed.** What was left of `get_future_blocks`: outside a backward pass, a rank that added a callback and then sent what the others needed deadlocked until the timeout. Independent checks also found that
`done()` became true after an abort, with the tensor unreduced; and that a callback of `collect_all()` hung if it waited for a new future, or used another group.

**Cause.** Callbacks ran on the caller's thread, since on another their collectives would race with the caller's. Those of `collect_all()` ran on the one thread that completes futures.

**Fix.** Callbacks have a thread of their own, and run in the order in which they were added (`_futures.py`). Calls that the caller makes meanwhile return at once, and are started behind them, so the order is
the one that waiting gave. A callback is told of a failure, but only the caller may go on after it. `done()` raises, as `is_completed()` does. `collect_all()` gives a future of Braid's.

An independent check broke the first form, which had one queue for each group. A callback's call on another group raced with the caller's, and another thread's callback took the trainer's steps: both gave wrong sums. So there is one
queue for each calling thread. A callback that ran after an abort spoilt the retry, so one that does not look at its future forbids that. Leaving it out hung whoever waited for it. One that waits for a future of the script's own has no turn, and can make no call. One whose message has been overtaken raises.

**Open.** So a call on another group also waits for the callback. Letting it pass would be right only if the callback makes no call there, which cannot be known before it has run.
Refusing the callback's call afterwards, as with a message, comes too late: the call that passed has by then been summed with that of another rank's callback. Holding back its vote until the callback has run keeps the deadlock.
Marking callbacks' calls would make that sum an abort, but then every script whose callback uses another group would fail or not by chance, where now it works.
Letting the call pass after some seconds would fail the same scripts in every outage. Only a deadlock is safe to break: another rank is blocked on the second group, and has not made the first call. Nothing tells ranks what the others wait for, and that was not built.

**Cost.** One more thread. A callback cannot retry its own call.

**Test.** `test_a_callback_can_be_added_before_the_other_sites_have_called`; the last seven cases of `place_ranks.py`; `test_a_callback_does_not_hold_up_another_group`, expected to fail.

**Found by** the independent checks before this round, and independent attempts to break the fix.
