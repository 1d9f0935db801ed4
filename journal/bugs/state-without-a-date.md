# A state that is shared without its date may be stale

**Showed.** A caller that answers a request with a snapshot from some steps ago hands that on as the present state.

**Found by** an independent reading of the list of limits.

**Cause.** The bytes are opaque, and [only the caller knows their date](state-dated-wrongly.md).

**Fix.** Every state comes with its date. `Group.ShareState` is gone, which leaves `ShareStateAfter`. `Job.share_state` requires `after=`, and raises if that is not the present count of commits.

**Turned down.** Keeping `ShareState` as a call that always fails: most callers ignore its result, so they would learn of it only when a site could not return. The compiler tells them at once.
Sending the date to the agent: one of 0.2.0 would ignore it, and a rank's count cannot change between two steps, so Python checks it itself.

**Cost.** One changed line in each Go or NumPy loop. A false date cannot be seen. Ranks of 0.2.0 that are still running during an upgrade share as they did.

**Test.** `test_a_state_needs_its_date`, and those of [the earlier fix](state-dated-wrongly.md).
