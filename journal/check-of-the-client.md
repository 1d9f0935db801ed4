# An independent check of the PyTorch client

The question was whether the rebuilt client can give a wrong model with no error. **It could.** The check was made by a model that wrote none of the client, in about an hour.
It read the code, aimed scripts at weak spots, and drew others at random. All ran on CPUs over real relays and agents, on two or three sites of one or two ranks.
Results were compared with one process, with the same run without faults, or with Gloo.

Aimed scripts made all the finds but two. Drawn loops that keep the rules gave no wrong number.

## What was tried

| What | Runs | Commits | Result |
| --- | --- | --- | --- |
| Drawn loops that the reference allows: labelled or not, DDP (`no_sync`, buffers, unused parameters, static graph), HSDP with accumulation, averaging by hand, three groups, asynchronous calls, schedulers, GradScaler; placed aborts and signals | 380, and 20 with a site cut off | 78c35da6, 26f651ca | All right |
| The same, in ten worlds of ten loops | 10 worlds | 2bebf75a | 7 right, 3 crashed (R11) |
| Signals at any line of Braid's or at any time, with PowerSGD, calls in the forward pass, and wrapping anew | 210 | 26f651ca, 2bebf75a | 6 hung (R10). The rest were right, or raised at every rank, as DDP does if it is not wrapped anew |
| Elastic epochs in 20 forms, with a scheduler, GradScaler, EMA and BatchNorm; a site killed or cut off, and resumes with all, older or no checkpoints | 360 | 78c35da6, 26f651ca, 6859b871 | 323 right at all sites. In 37 the members were right and the returning site raised: 18 lacked the run's checkpoint, and 19 came after the last steps |
| DDP's start: 24 ways to load, by seed and by who reads which checkpoint | 696 on each | 9d5efc6, 78c35da6, 6859b871 | M1, M2 |
| `from_pretrained`, with a new head or resized embeddings | 27 on each | 26f651ca, 6859b871 | All right |
| 19 overloads and calls on 6 kinds of group; stores, a call's timeout, the NaN check | 1 each | 78c35da6 | As on Gloo or better, but T3 |
| Sampling under Lightning, Fabric, Accelerate and Hugging Face's Trainer | 26 | 78c35da6 | 20 right, 2 clear errors, and T4 |
| Aimed scripts for retries and containers | about 55 | 9d5efc6 and most of the above | The rest |

## The finds

Gloo has no aborts, containers or check of checkpoints, so it was run only for R10 and T3, and was right in both. A hang is one that lasted 20 to 40 s, where the script takes two.
A fate is what the check itself saw, on the commit that it names. Later commits may have changed it.

| | Script | Result | On 9d5efc6 | Fate |
| --- | --- | --- | --- | --- |
| R1 | A retry repeats an asynchronous call on a group inside the site, at one rank | Sums of two iterations, 1,100 for 2,000 | Refused, or hung | An error, 2bebf75a |
| R2 | A data-parallel group aborts while neighbours are in a tensor-parallel call | Hang | Right | An error, 2bebf75a, so a working script is lost |
| R3 | Weights move in a try: by hand, by SAM, in LBFGS's step, in `backward()`, or by an optimizer that frees its gradients | Off by 0.03 to 0.07 | Wrong | An error, 2bebf75a. SAM is [an error in an unlabelled loop too](bugs/unnamed-retries.md) |
| R4 | `zero_grad()` follows the try, and one parameter is unused | Gradient doubled | Wrong | An error, 2bebf75a |
| R5 | A retry updates buffers twice, and post-local SGD's count | BatchNorm off by 0.05; weights by 0.0007 under spectral norm, and 0.006 under post-local SGD | Wrong | Right, 2bebf75a. In an unlabelled loop buffers are [right, or an error](bugs/unnamed-retries.md) |
| R6 | The try has a worker thread make a call on its own group | 1,100 for 2,000; one site exits 0 | Wrong | **Open**, 2bebf75a |
| R7 | The reference's loop with `settle()`, in a script with a second group | Hang | Right | Right, 2bebf75a |
| R8 | HSDP names each micro-batch, and goes back to the first | Held gradients count twice | Right | Right, 2bebf75a |
| R9 | One rank is signalled while its neighbour goes on to FSDP2's all-gather, a `recv`, or `clip_grad_norm_` | Hang | Right, right, hang | Right, right, an error, 2bebf75a |
| R10 | Ctrl-C or `sys.exit()` inside a communication hook's callback | Hang past the timeout | Hang | [`backward()` raises it](bugs/interrupt-in-a-hooks-callback.md) |
| R11 | `iteration()` while a dropped DDP model is collected | `TypeError` | Came with the fixes | Right: a model that has gone has no parameters |
| R12 | R2's hang, in an iteration's second retry | Hang | Not run | **Open**, 2bebf75a |
| R13 | A signal after a call, while the neighbour waits in `recv` | Hang | Not run | **Open**, 2bebf75a |
| R14 | R3 by hand, on an embedding whose first rows get no gradient | Off by 0.48 | Not run | An error, [through `.data` too](bugs/write-through-data-in-a-try.md) |
| R15 | Against the rules, and not refused: an unlabelled try steps its optimizer before a call that aborts; or gradients that are averaged by hand are not cleared | Off by 0.04 | Wrong | **Open**, 2bebf75a |
| M1 | An older checkpoint, inside an object or in FP8, or loaded by each site's first rank | Passes DDP's constructor | Refused | Refused, 6859b871 |
| M2 | Rank 0 alone loads, and then all apply `weight_norm` or `deepcopy` | Refused | Right | Right, 6859b871 |
| M3 | An elastic script holds its learning rate as a tensor | A return overwrites it, and all sites stop | Right | Right, 6859b871 |
| T1 | A pytree whose constructor copies its arrays | Memory that was never filled, for the sum | No containers | Right, 05613585 |
| T2 | A Python float is broadcast to an integer placeholder | 4609434218613702656 for 1.5 | Not run | An error, 05613585 |
| T3 | A barrier on the store is the script's last act | One rank fails, the rest exit 0 | Not run | Right, 05613585 |
| T4 | Lightning's or Fabric's default strategy, with one device | Each site trains alone, and exits 0 | Not run | An error, 05613585 |

On 6859b871, 12 older checkpoints of the 696 starts still pass, as on 9d5efc6. All have two sites that are seeded by site, and read by pickle, NumPy or `torch.jit.load`, or average two files.
Six right starts are still refused, as there: all ranks load pretrained weights, and only some replace the whole module from a file.

## Wrong guesses

The overloads' keywords, groups with unsorted ranks, empty elastic epochs and returns between epochs all looked weak in the code, and held.

## Not tried

GPUs, NCCL, PyTorch's own SyncBatchNorm (a layer with a differentiable all-reduce stood in) and `_apply_optimizer_in_backward`, which need a GPU. Ray, DeepSpeed, Megatron-Core and torchtitan.
Pipeline schedules. Elastic sites of several ranks, or under FSDP2. Killed relays or agents. Other versions of PyTorch. `join()` had only four runs.

## After the last fix: 2,000 new loops

On 96efe5d, `tests/test_interrupted_loops.py --loops=2000 --first=10000 --at-once=4` **failed.** Four of its eight worlds finished their 250 loops, and each of the others stopped at one seed,
so about 1,650 ran. All four have since been fixed.

| Seed | Loop | Result |
| --- | --- | --- |
| 10888 | HSDP that holds gradients back, catches signals, and calls neither `iteration()` nor `settle()`, which the reference forbids | **A wrong model with no error,** by 0.004, at all six ranks. It fails again when replayed. [Now an error](bugs/every-rank-begins-again.md) |
| 10222, 11156, 11631 | named, and allowed | They end with the error that asks for `zero_grad()`, where they should finish. [An earlier loop's model caused it](bugs/model-that-was-given-up.md) |

The drawn programs also found [a rightful retry that was refused](bugs/second-signal-inside-iteration.md), at seed 175.

Of about 660 more seeds, [one gave a wrong model](bugs/held-passes-dropped-for-nothing.md). After that fix, the 411 of seeds 22000 to 23999 that accumulate under HSDP were all right or refused.

## Shared steps, large sites and DiLoCo

Another independent check tried what the client gained after 90ccdf6d, on c0f0e683 and its next merges. It had twenty minutes, and CPUs only. **It found two silent faults, both in DiLoCo.**

| Tried | Count | Result |
| --- | --- | --- |
| Queued calls, waited for at each rank's own points: every collective with a root, `reduce_scatter` and `all_to_all`; ten types, AVG, subgroups, empty, strided and 9 MB tensors, `int8`. Sites of 2+2+2, 3+1+2, 9+9, 10+3 and 9+1 ranks, some `native` | 638 programs, 3,492 calls | Right |
| DDP under aborts, with accumulation, `no_sync`, bucket views, unused parameters and hooks. Sites of 2+2, 9+2 and, `native`, 2+3 | 73 loops, 169 aborts | Right |
| The tests' own drawn programs and interrupted loops, with new seeds and `native` | 135 and 30 | Right |
| DiLoCo: outer optimizers, changes to the model, checkpoints at five places, a site that is relaunched from an old one, paused or loses an agent, with `int4` and a grace | 22 cases | See below |
| The packed state: drawn types and strides, sparse and conjugate; and a tied, `channels_last`, bfloat16 model through `Elastic` | 6,000 tensors, 2 runs | Right |

| Found | Now |
| --- | --- |
| An outer Adam, or any weight decay, trained another model than one process. The step that gives the optimizer a state for checkpoints counted as its first | Fixed: a weight's state is made anew before its first step |
| After `load_state_dict(assign=True)` the old parameters were synced, and the sites ended with different models | An error |
| After a `break`, each site has its own model | Documented |
| With `native`, DDP with unused parameters hangs if the pass makes a blocking call on another group. Gloo and the default do not | The documented limit: a bucket waits for the site's other ranks |

Weights that are unfrozen in the run, and sites with different counts of iterations, end in `DivergedError`. A site whose agent is killed raises `AgentError`, and the others finish.

Not tried: GPUs and NCCL; signals or subgroups at sites of more than 8 ranks; `int4` in the collectives with a root; DiLoCo with HSDP inside a site, or at a large one.
