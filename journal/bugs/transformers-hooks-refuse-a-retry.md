# A fault in Mixtral's first iteration lost the job

**Found by** an independent check of the clients.

**Showed.** With `output_router_logits=True`, the retry of a process's first iteration raised `JobLostError`, since the model's hooks had changed. The script had changed none.

**Cause.** Transformers 5 adds the hooks that record outputs in the first pass that wants them, and marks the model.

**Fix.** Those hooks do nothing unless a pass asks for them. So they are not compared, and they stay, with their mark. Putting the mark back alone would have added each hook twice.

**Cost.** Braid knows two private names of Transformers'. If its module is renamed, the retry is refused again.

**Test.** `test_the_hooks_that_transformers_adds_in_a_first_pass_may_stay`.
