# Nothing checked that a rank had loaded what was saved

**Showed.** `copies_in_a_site_differ`: under FSDP2 a site's hosts trained different models to the end. `state_of_one_rank_is_mixed`: a rank's own plain tensors were replaced by a neighbour's.
`module_versions_are_dropped`: modules were loaded as if from an old PyTorch. `return_stops_the_healthy_sites`: an optimizer that rounded as it loaded ended the run at every site.

**Found by** the independent checks before this round.

**Cause.** The state was packed on the guess that plain tensors are the same at all of a site's ranks and that shards never are. Rebuilding its dicts dropped a module's versions.
And a site was seated on whatever `load_state_dict()` had made of it.

**Fix.** `torch/_state.py` has one rule: the ranks of a team, which hold the same part of the model, hold the same state. They share the saving of it, and the guard compares them.
Each rank sends the digests of all that it holds. A site that loads checks that the team's agree, and that it arrives at them, before it takes a step. If not, it leaves the job and raises alone.
Dicts are copied with their attributes, and what PyTorch's optimizers cast as they load is put back, so those two cases now work.

**Cost.** One digest of the state at each end of a hand-over. A state that differs between FSDP2's copies at a site is refused, as it always was under DDP.
A site with several copies of the model now fetches only one.

**Test.** In `python/tests/test_elastic_state.py`: `test_a_sites_copies_must_be_the_same`, `test_a_rank_keeps_its_own_plain_tensors`, `test_a_module_is_loaded_with_its_version`,
`test_an_optimizers_state_is_not_rounded_when_a_site_returns` and `test_a_site_that_loads_something_else_stops_alone`.
