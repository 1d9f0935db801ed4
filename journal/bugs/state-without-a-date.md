# A state that is shared without its date may be stale

**Showed.** A caller that answers a request with a snapshot from some steps ago hands that on as the present state.

**Found by** an independent reading of the list of limits.

**Cause.** The bytes are opaque, and [only the caller knows their date](state-dated-wrongly.md).

**Open.** `Group.ShareState` and `Job.share_state` must go, or take the date.

**Test.** `test_a_state_needs_its_date`.
