# A script's own calls in a backward pass hung, aborted or held memory

**Found by** an independent check of the PyTorch client and one of other trainers.

**Showed.** Stages that reduced a tied weight from a hook deadlocked. A call that some ranks made in a hook, and others after the pass, was a mismatch. ZeRO 3 kept every gathered layer until the pass ended.

**Cause.** Every call inside a pass joined one step, which only DDP and FSDP2 need.

**Fix.** On a group that has had no FSDP2 model, a call is like any other inside a pass that reaches none of its DDP models. Autograd says which those are. A flag that the forward pass sets would differ where one rank validates alone. The pass waits only for one whose future was taken, or whose handle was dropped.

**Open.** In a model's own pass they still join its step, as the reference promises: a script may count on one outcome for the pass, and SyncBatchNorm would pay a commit for each layer. `test_a_call_may_be_in_a_models_pass_or_before_it` is expected to fail. A second job for the model was not tried: a comm hook's calls cannot be told from the script's.

**Cost.** A commit for each blocking call in such a pass. A script that keeps a handle must wait for it, as on Gloo.

**Test.** `test_hooks.py`.
