# An older checkpoint that is loaded before DDP wraps the model can go unnoticed

**Showed.** It was suspected, and the test below shows it. With an optimizer that has state, the second step raises `DivergedError`; with plain SGD, nothing does.

**Cause.** DDP's constructor gives every rank the weights of rank 0, as on Gloo. The sites then do train one model, though from different iterations of their data.

**Open.** Comparing before the broadcast would stop every script that seeds each rank differently. So would comparing only what `load_state_dict()` wrote: a usual way to
fine-tune is to load the model's own random state, with the pretrained part laid over it. The two cannot be told apart from the weights. Loading after wrapping is caught in the first step.

**Cost.** None.

**Test.** `test_an_older_checkpoint_that_is_loaded_before_wrapping_is_found`, expected to fail; `an_older_checkpoint_under_the_broadcast_is_found` in `retry_ranks.py`.
