# A model that had been given up had another's retry refused

**Showed.** Seeds 10222, 11156 and 11631 of `test_interrupted_loops.py` kept the rules, and were told to call `zero_grad()`. Each passed when replayed alone.

**Found by** [2,000 drawn loops](../check-of-the-client.md#after-the-last-fix-2000-new-loops).

**Cause.** `_spoilt.py` refused a pass that reached any watched parameter while any spoilt gradient at all was uncleared. An earlier loop had ended with an error, and its model
had not been collected. A retry mostly hid that, as clearing one of its own spoilt gradients answered for all. These three had unused parameters, so theirs were only watched.

**Fix.** A pass is refused only where it would add to one of those gradients.

**Test.** `a_model_that_was_given_up_stops_no_other` in `retry_ranks.py`.
