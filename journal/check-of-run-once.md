# An independent check of running once

An attempt, apart from the writing of [the design](run-once.md), to get a wrong model, unequal sites, a hang, or a refusal of a script that follows bfd7c2bb's manual.
It ran real processes in the lab, on the CPU with Gloo, at two or three sites of one or two ranks. It began at cfe06fe6, and the mends were checked at ebd6dc9b and bd68df22.

**The sum and the moment of the snapshot held. What compares undeclared state did not:** most finds were there, and were guessed from reading before they were run. The drawn runs found nothing.

## What held

| Tried | Result |
| --- | --- |
| 24 drawn runs of 42 iterations in seven epochs, with checkpoints. Two models, each DDP, DDP with bucket views or FSDP2 in three layouts, or a small Llama that is evaluated with its cache. BatchNorm, accumulation, recomputation, an overflow under `GradScaler`, a grace. Each had four faults (a kill of ranks or a host, a cut, a pause of an agent or a rank), and aborts at healthy ranks | All sites equal, and within 1e-8 of one process (1e-5 for Llama). Six first failed for the script's own `GradScaler` over mixed tensors, and one of them again for pausing a rank that had ended |
| DiLoCo under DDP and FSDP2, with `zip`, tqdm, a checkpoint in each iteration, and aborts | Within 1e-6 of a run with none |
| DiLoCo with a kill, a cut, a pause, `break` and `finish()` | The same bits at all sites. There was no reference |
| Checkpoints that bfd7c2bb had just written, of `Elastic` and DiLoCo, whole and sharded | They resume, and end as if they had never stopped |
| Returns with `spectral_norm`, `weight_norm`, pruning, a compiled DDP, and after `generate()` | Equal at all sites |
| 30 signals at drawn lines of a fixed job, at one rank, a site or all | 29 ended with whole weights. The other is the wait below |

Not tried: a GPU, tensor parallelism, codecs, weights, more than three sites, and two faults at one instant.

## What did not

| Find | In bfd7c2bb | Now |
| --- | --- | --- |
| A site that returns was compared before its first pass had filled a cache with `persistent=False`. Every site got `DivergedError`, even in the closing steps. So did DiLoCo, and Llama with dynamic RoPE | Right | Mended in 6682ef86 |
| Sites with no checkpoint lacked an attribute that another had restored from its own: off by 2e-2, with no error | Wrong too | Mended in 6682ef86 |
| An attribute that is set for each epoch stopped a site that returned in the epoch's first iteration, or resumed with no checkpoint. So did one given as `Attributes` | Right; it had no `Attributes` | Mended in 6682ef86 |
| With two sites, any attribute of a site's own kept it from returning | Right | Mended in 6682ef86 |
| Such an attribute hid another in its bucket, with no error | Wrong too | Mended in 6682ef86, but for a small chance |
| Ranks that had filled a dict in different orders divided the snapshot wrongly. The site loaded swapped tensors and took part, and then every site stopped | That site stopped alone | Mended in 6682ef86 |
| After a `break`, DiLoCo's sites saved unequal models from a generator, or from any layer but the first | No save raised | Mended in 6682ef86 |
| The same through `named_parameters()` | The same | [Open](bugs/left-loop-only-warns.md) |
| A save inside DiLoCo's loop raised, if a class or `next()` drove it | Right | Mended in 6682ef86 |
| After `save_pretrained()`, or with `from_pretrained()` of its checkpoint, no site could return | Right | Mended in 46d3e082, by a list of Transformers' names, which its later versions may outgrow |
| `settle()` at one of FSDP2's shards was still waiting for its neighbour after 45 s | An error in 12 s | Mended in 46d3e082 |
| An attribute of each site's own hid one of the same name in another module | Nothing was compared | Mended in 46d3e082 for other classes |
| The same within a class, a function, a large tensor, and any attribute under DiLoCo | Nothing was compared | [Open](bugs/attributes-that-go-unseen.md) |
| If one site alone has the checkpoint, any attribute of a site's own stops the others | Right | An upgrade step |
| `iteration(n)` twice with no failure loses a fixed job | Right | An upgrade step |

**What is left of the risk.** A script learns that an attribute is refused only when a site first returns, which may be weeks into a run. An averaged model's `eval()` is enough.
So try a kill before a long run.

**A wrong guess.** A DiLoCo site that was killed and launched again seemed to hang. The test's `patience` was 120 s, and with 2 s it passed. bfd7c2bb also waits there.

## The tests that changed

No limit on time, tolerance or count of seeds was eased, but for the one count below. The deleted files were judged by their tests' names and the diffs around them, and not line by line.

| Commit | Verdict |
| --- | --- |
| be9f674d | **Sound for aborts,** and stricter: forms that were refused or known to be wrong must now give the same bits. **Weaker for unsaved buffers:** the drawn returns of caches went, and the test that stayed calls `ignore("cache")`, so no test had a returning site with an empty cache. That hid the first find. The returns of a compiled DDP, `spectral_norm` and pruning went too: they hold, and have no test. The 18 forms run only under DDP |
| a3def622 | **Sound.** Four expected failures became tests that pass, and the test of reserves stalls at the equivalent place. It skipped the save inside a loop that `next()` drives, which hid a refusal. ebd6dc9b has restored that |
| 7a9e7578 | **Sound where the subject is gone,** which is most of it. **Not as strict for signals:** nothing was left that stopped one rank amid a model's pass, and the test that "lets the script save" did not save. `a_signal_at_one_of_two_shards_is_final` tested no retry, and its loss hid the wait above |
| bd68df22 | **Sound.** It restores those three |

Still weaker after 7a9e7578:

- Nothing tests that a `settle()` spares another thread's first call, such as `async_save`.
- `native_ranks.py` asks for more than one signal where it asked for more than ten retries, which also counted other ranks' signals. It resets a private name to go on.
- Under FSDP2 with several ranks a site, a drawn abort may end in any `RuntimeError`.
- `program_ranks.py` patches the backend to keep `AbortedError`, so its drawn programs no longer run it as users do.
- `test_an_abort_anywhere_in_a_models_pass_fails_it` has four places, where every rank aborted in turn.

The [table of replacements](run-once.md#which-test-replaces-which) holds, now that it names `test_stops.py`. Its row for interrupted loops had claimed more than `test_positions.py` tests.
