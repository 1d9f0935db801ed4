# Held gradients counted twice if every rank began again in silence

**Showed.** Seed 10888 of `test_interrupted_loops.py`: the same wrong model at every site, with no error.

**Found by** [2,000 drawn loops](../check-of-the-client.md#after-the-last-fix-2000-new-loops).

**Cause.** `zero_grad()` does not reach what FSDP2 holds back. With no failure, `settle()` or `iteration()` to explain it, such a call dropped nothing, as on Gloo,
and was refused only if some ranks had not made it. Here every site had caught a signal, one of them twice, and so all had made it.

**Options.**

| | Why not |
| --- | --- |
| Compare how often each rank has made the call | It mends this seed, and not a signal that reaches all ranks at one place |
| Drop what is held, as one process would | A loop that calls `zero_grad()` before every pass accumulates on Gloo and NCCL, by accident. It would silently train on its last passes alone |
| Refuse | Chosen. The two scripts make the same calls and mean opposite things |

**Fix.** The next pass that reduces gradients loses the job at every rank, unless a failure, `settle()` or a retry has explained the call by then.
The search for more of the kind found three:

- `zero_grad(set_to_none=False)` of a `foreach` or fused optimizer was not seen at all, as it leaves a DTensor's version alone. The mark's sign bits tell now.
- The model's own `zero_grad()`, after a forward pass, finds the root's whole parameters and misses the sharded, so a reduced pass counted twice. It was passed on only after a failure.
  Now a forward pass marks each unit that has gradients.
- A loss that uses a parameter outside its module, and nowhere else, reaches it before FSDP2 knows of the pass. Its gradient was added to the mark, and removed with it. A hook now lifts the mark first.

**Cost.** That accidental loop is refused, and must move its `zero_grad()` to the first pass. One that also steps its optimizer after every pass still works as on Gloo.
A loop that accumulates without holding back, or keeps zeroed gradients, makes one small tensor for each unit and pass.

**Test.** `every_rank_begins_again_and_says_nothing` in `position_ranks.py`; `the_models_zero_grad_reaches_a_gathered_unit_though_nothing_has_failed` and
`a_loss_may_use_a_parameter_that_the_pass_does_not` in `sharded_retry_ranks.py`.
