# An older checkpoint that was loaded before DDP wrapped the model went unnoticed

**Showed.** It was suspected, and the first test below showed it. With an optimizer that has state, the second step raised `DivergedError`; with plain SGD, nothing did.

**Cause.** DDP's constructor gives every rank the weights of rank 0, as on Gloo. The sites then did train one model, though from different iterations of their data.

**Fix.** Comparing all weights before the broadcast would stop every script that seeds each rank differently. So Braid notes what `load_state_dict()` and `dcp.load()` write, and the constructor compares that.
A value that is not known to come from a file may be random, and counts only if the ranks have one seed, or some of them share it. A rank that has loaded less often than rank 0 is taken to rely on the broadcast.
Weights that are copied by hand count in the same way, if `torch.load()` has read them, which a sample of their values shows. The first form took every copy for a checkpoint, and compared sites that had read nothing: an independent check found healthy scripts that it stopped.
An independent reader of the limits saw that such copies were never compared with that of rank 0. Their samples now are, where ranks have read as many files and copied from the same one in order. Following `np.load()` as well was weighed and left out:
it would take [an embedding that is read and then partly drawn](numpy-taken-for-a-checkpoint.md) for a checkpoint again. [What is left](../limits.md#beyond-any-fix) looks just like a right script.
An independent tester found three readers that were not followed: `from_pretrained()`, safetensors by hand, and `torch.load()` of a whole module. A mapped file of safetensors, and a module's parameters, are now sampled like any that `torch.load()` reads. Each file is sampled once: the first form made every opening 20 times slower.
`from_pretrained(disable_mmap=True)` was missed too, and is now followed where it unpacks the file's bytes.

A script that took a file's bytes itself, and copied them into `.data`, was missed longest. Braid now follows `torch.frombuffer()`, and refuses any difference that the seeds do not explain, loaded or not.
[The start of a DDP model](../start-of-ddp.md) has the rule, what else was tried, and the figures.

**Cost.** One more step in DDP's constructor. On a machine with an agent, every PyTorch program that loads a state dict reads its parameters twice more. Braid patches two methods of `Module`, one function of DCP's, two of `torch.load()`'s, `UntypedStorage.from_file()` and `torch.frombuffer()`.

**Test.** `test_an_older_checkpoint_that_is_loaded_before_wrapping_is_found`; `an_older_checkpoint_is_found_before_the_broadcast`, `a_checkpoint_that_is_copied_by_hand_is_found`, `copies_by_hand_are_compared_with_that_of_rank_0`
and `what_the_broadcast_is_for_still_works` in `place_ranks.py`; `an_older_checkpoint_is_found_however_it_is_read` and `from_pretrained_may_read_bytes` in `setback_ranks.py`; `test_an_older_checkpoint_that_is_read_as_bytes_is_found`; `test_starts.py`.

**Found by** its author, on a suspicion of the independent checks before this round; copies by hand, by an independent reader of the limits.
