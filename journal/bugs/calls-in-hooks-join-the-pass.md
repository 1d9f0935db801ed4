# A script's own calls in a backward pass hung, aborted or held memory

**Found by** an independent check of the PyTorch client and one of other trainers.

**Showed.** Stages that reduced a tied weight from a hook deadlocked. A call that some ranks made in a hook, and others after the pass, was a mismatch. ZeRO 3 kept every gathered layer until the pass ended.

**Cause.** Every call inside a pass joined one step, which only DDP and FSDP2 need.

**Fix.** On a group that has had no such model, a call inside a pass is like any other. The pass waits only for one whose future was taken, or whose handle was dropped.

**Open.** On a model's group they still join its step. `test_a_call_beside_a_model_may_be_in_a_hook_or_afterwards` is expected to fail. A second job for the model was not tried: a comm hook's calls cannot be told from the script's.

**Cost.** A commit for each blocking call in such a pass. A script that keeps a handle must wait for it, as on Gloo.

**Test.** `test_hooks.py`.
