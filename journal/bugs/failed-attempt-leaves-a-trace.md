# A failed attempt of Elastic's left a trace in the model

**Showed.** A module's counter, an unsaved buffer or a frozen parameter that a forward pass changes was changed twice in one iteration, at every site alike.

**Found by** an independent reading of the code.

**Cause.** Only the buffers in `state_dict()` were put back.

**Fix.** `Elastic` takes the snapshots that a fixed job's retry does. Attributes and all buffers go back. A change that cannot, as of a frozen parameter, stops the site.

**Cost.** A copy of the modules' attributes, and a checksum of the frozen parameters, in each attempt.

**Test.** `test_a_failed_attempt_leaves_no_trace_in_attributes_or_unsaved_buffers` and `test_an_attempt_that_has_changed_a_frozen_parameter_is_not_repeated`.
