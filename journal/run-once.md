# Run the script once

**Decision.** A process runs each iteration at most once, and Braid undoes nothing. Only the sum is repeated. A site that has missed a commit resumes from the members' snapshot.

## The problem

A failed attempt ran the script's code again, so Braid had to guess what to put back. Three rounds of patches left 15 wrong answers in the client, and the last round added some:
[a stage](bugs/buffer-reset-is-lost.md), [a loader](bugs/part-goes-back-without-its-loader.md), [a decay](bugs/write-after-the-block-stays.md), [a script's own variable](bugs/attempt-is-remembered-elsewhere.md).
A prototype of 320 lines ran those four scripts on three sites for 120 iterations, with a kill and a cut. The greatest difference from one process, in float64:

| Script | Undoing | Running once |
| --- | --- | --- |
| plain | 2e-16 | 2e-16 |
| a decay after the block | 7e-3 | 3e-16 |
| a buffer that each stage resets | 9e-3 | 2e-16 |
| a stage in the script's own variable | 4e-2 | 2e-16 |
| a part that draws from a loader | 9e-3 | 2e-16 |
| an undeclared attribute that decays | 1e-2 | 1e-2 |

No wrong run gave an error. The four need an abort at a healthy site: with `min_sites=2` the core sums again by itself, and both clients were right.

## How it works

- **The sum.** Results are written only after the commit, so an abort leaves the buckets and shards as they were, and no copy of them is kept. A step can also commit and not count, when a site that has returned is out of step.
  So the claims travel first, and the rest is written only if they allow it.
- **A wrong guess.** The first version relied on the agent, which answers an elastic step's operations only with its outcome. But it answers those that were complete after an abort too, so the average was sent again in place of the gradient.
  Drawn runs passed, since an average of equal averages differs only by rounding. The test that compares bits failed twice in five runs. `test_a_sum_that_was_complete_as_its_step_aborted_is_not_written` places it.
- **Where it ends.** Just before `backward()` returns, on the caller's thread. DDP and FSDP2 have ended their pass by then, so an exception needs no rewinding.
- **The snapshot** is a pickle of the state's outline, and copies of this rank's share of the tensors in host memory that is used again.

| Option | Result |
| --- | --- |
| Share the live state | Failed in the prototype. With too few sites the members wait inside `backward()`, after their forward pass, so the newcomer got a state of mid-iteration |
| Apply missed steps without the script | `optimizer.step()` alone gave another state for all five scripts. The whole body is the update |
| Load inside the optimizer's step | Reasoned: the rest of the body keeps its old iteration, and names a checkpoint by it |
| Always drop the iteration of a site that was left out | Reasoned: the members may still be in it, and the site would run it twice |
| Copy the optimizer's tensors only when it is about to step | Reasoned: it misses a write through `.data`, which is guessing again |
| Hash the snapshot in every iteration, for the step's label | 0.35 s of another core for 300 MB in the prototype. The comparison that takes half a percent of the time was kept |
| Several sums in an iteration, or one in several | The prototype had them. Each result must be kept until the next snapshot, since nothing tells which is the last. Not built: both are refused, as before |
| Name a loop only by a growing number | It would delete 280 lines, and refuse scripts that `break` by counting batches, or resume with relative ends. The epochs' rules were kept |

## What is not declared

The prototype left three wrong answers as limits. Each is now right, or an error that names the line which settles it.

- **Plain attributes.** To hand them over would tear a cache from its key. To compare them as the state is loaded would stop a script that works them out from the iteration.
  So they are compared in the first sum after a jump, which the site may only replay. Every sum therefore carries all their values, hashed by name into four tables of 64 slots, 8 KB. A slot in which members have ever differed is each site's own.
  The first version compared only what had changed since each process began, in one table. An independent check broke that four ways: a value restored with a checkpoint was missed, one set between epochs stopped a right site,
  with two sites any value of a site's own stopped the one that returned, and one such value hid another in its slot. It also found that ranks which fill a dict in different orders divided the snapshot wrongly.
- **Unsaved buffers.** The search for a cache's key through whole models is gone. Those that no pass has written are handed over, as DDP's constructor does, unless the models' attributes differed at the start, which is an error.
  Those that DDP broadcasts are compared after the forward pass: compared with the state, a cache that a returning site had yet to fill stopped every site. Sending them in every sum would be right without an error, but a model's masks and tables may be larger than its gradients' shard.
- **Bytes** are compared, unless `ignore()` names them.

## DiLoCo

It already repeated only its sum. Its check of a site that jumps counted the steps of schedulers, and how late they came, which [missed some](bugs/late-scheduler-passes-the-check.md).

- **Inner rates are compared.** Each sync carries, for each of its iterations, a digest of the rates that the optimizers used. The sites that jumped longest ago are right wherever they agree. That also catches a rate that a script decays by hand.
- **It found a test's own mistake:** one site resumed without its scheduler, and trained at another rate than the rest.
- **Rates alone were not enough.** A scheduler with a far milestone is behind and shows nothing, and by the milestone every site may have jumped. So the schedulers' epochs go in the same record.
  That keeps [the refusal](bugs/returning-sites-have-no-count.md) of a site that nobody can confirm.
- **To carry the schedulers' states** in place of stepping the given one was not built. The prototype showed that it needs the comparison anyway: without it, undeclared schedulers trained 228 iterations at wrong rates.
  It would also decay twice in a script that levels a scheduler by hand, and a site would have to begin at a send and not at a round's start.
- **Outer rates are carried,** with the buffers of a member that has trained furthest. They are taken at the send, since the step is sealed then.
- **A loop that is left.** `with diloco:` would have broken every script, and a save inside that block after a `break` would still be wrong. So the question is asked when the model is saved:
  has the iterator been freed, or is the `for` statement that took the last iteration no longer running? That needs no code at the `break`, and sees through a `zip` that is kept.
  It reads the asker's bytecode, which is a guess where the rule is to be told or to refuse. The first version refused whenever it could not find the loop, and so stopped right scripts that wrap the iterator in a class or call `next()`.
  Now it raises only when it knows. [It misses](bugs/left-loop-only-warns.md) a script that keeps the iterator, and only evaluates the model or reads its parameters. With the iterator freed, those raise too. Requiring `with diloco:` would mend those after the block, at the price of every existing script, and is still open to choose.

## Fixed jobs

An outage only delays a step, so a retry bought what a longer timeout does. For that the client kept copies of every model's attributes, sampled weights to judge rollbacks, rebuilt DDP's reducer, and held messages of tries that were given up.
Now every failure in a `"braid"` world loses the job. `braid.join`, `Sync` and torchft keep `AbortedError`, since there the caller repeats only calls.

- **The reprieve.** A loop that retried outlasted the timeout and the reprieve, and had to name its iterations. So a named iteration's steps get both, and others time out as before. To give every step both would make a timeout of 5 s take 65.
- **What only refuses stays:** the guard of weights, the comparison of passes, and the marks that show a `zero_grad()` which FSDP2's held gradients miss.
- **The check that FSDP2's ranks have stopped together** went with the retries at first. Without it, `settle()` at one shard waited for a neighbour that was waiting for it, so it is back.
- **An abort still puts lone calls' tensors back,** so that a script which catches the error may save them. Dropping that would save a copy of each, and was not tried.

## Costs

Three sites of one rank, on CPUs, under AdamW, with no fault: the median CPU time of one rank's iteration, in ms. It is one run of each, on a machine with three times more load than cores, so wall times said nothing.
It was taken before the attributes' table grew from 2 to 8 KB.

| Model | Undoing | Running once |
| --- | --- | --- |
| 2 layers of 16, DDP | 13.9 | 14.2 |
| 100 layers of 32, DDP | 93 | 80 |
| 100 layers of 32, FSDP2 | 325 | 304 |
| 8 layers of 512, DDP | 55 | 45 |

On the final code, with the smallest model, three runs of each in turn: 9.3, 8.6 and 11.7 ms of CPU undoing, and 9.5, 9.7 and 10.9 running once. Wall times were 57.9, 56.6 and 57.9 ms, and 58.1, 58.4 and 60.6.
Under Adam the snapshot is three times the copy of the weights that it replaces, before a site's ranks divide it. On a GPU that copy is in the caller's stream, and has not been timed.
The client went from 16,480 lines to about 14,700, and not to the 12,700 that was estimated: the epochs' rules stayed, and the checks of what is not declared are new.

## Which test replaces which

| Was | Is |
| --- | --- |
| `test_elastic_traces.py` and `test_elastic_bodies.py`: a launch for each form, of which many were expected to fail or to stop | `test_aborts_change_no_bit_of_a_run`: 18 forms in one launch, each bit for bit. The sharded case is `test_a_loop_with_no_block_is_given_each_iteration_once` |
| Their tests of loops that are left, and of iterators that are dropped | Nothing happens at either now. `test_a_site_that_was_left_out_saves_nothing_until_it_has_the_members_state` |
| The tests of `Keys`, and of modules that take all or none | `test_what_may_be_a_cache_is_taken_only_with_an_equal_key` and the two after it |
| A count in an unsaved buffer reaches a site that returns | It must be persistent: `test_a_site_that_lacks_what_the_members_have_written_to_one_stops` |
| `an_attempt_must_be_entered` | `an_iteration_has_one_sum` |
| | `test_elastic_drawn_faults.py`: kills, cuts and aborts of scripts with side effects, against one process |
| Drawn loops and models that retried (`failing_loop_ranks.py`, `test_drawn_models.py`, `native_ranks.py`) | The same loops with votes in doubt, against one process or Gloo. A drawn abort must then end every rank, with its weights unchanged |
| Drawn programs with aborts and signals | The same, on a group whose `Sync` raises `AbortedError` as a script's own does |
| `test_interrupted_loops.py`, `test_lagging.py`, `test_retry_loops.py`, and the signals of `place_ranks.py`, `setback_ranks.py` and the sharded cases: right, or refused | Always refused: the `signals` and `failures` of `test_positions.py`. `test_stops.py` has signals at drawn lines |
| `test_model_state.py`, `test_restart.py`, `test_held_objects.py`, `test_rollbacks.py`, `test_reloads.py`, `test_stray_gradients.py`, `test_refused_retries.py`, `test_stop_flags.py` | Gone with what they tested. Their cases of drift, of interrupted callbacks and of a flag under `Elastic` have moved |
| The examples' rehearsed aborts, and the audit's on the backend | Gone. The audit's `Sync` job still aborts on purpose |
