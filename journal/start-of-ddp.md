# The start of a DDP model

DDP's constructor gives every rank the weights of rank 0, which [hides a site's older checkpoint](bugs/older-checkpoint-under-ddps-broadcast.md). Braid compared only values that it knew to be loaded. Now **every difference needs a reason**:
rank 0 has written more than the other sites, or the ranks' seeds explain it. `python/braid/torch/_models/_start.py` has the rule.

Two conditions bound the choice. Scripts that are unseeded, seeded by rank or site, or loaded at rank 0 alone must still work. And no older checkpoint that 9d5efc6 refuses may pass.

## Options

The matrix crosses 25 ways to read a checkpoint with who reads which, four ways to seed, and two or three sites of one or two ranks, over real relays. It has 1,648 wrong cases and 1,472 right ones.
108 harder ones were added later, on two sites of one rank. `python/tests/test_starts.py` keeps a part of both.

| | Wrong ones refused | Newly missed | Right ones refused | Harder: newly missed, of 88 | Harder: right ones refused, of 20 |
| --- | --- | --- | --- | --- | --- |
| 9d5efc6 | 1,304 | | 0 | | 0 |
| Follow the readers and `load_state_dict()`, but not DCP | 1,600 | 0 | 12 | **22** | 6 |
| **Follow DCP too** | 1,600 | 0 | 12 | 0 | 0 |

Three prototypes came first. To require equal weights breaks loading at rank 0. On a smaller matrix with a mocked collective, where 9d5efc6 refuses 619 of 756 wrong cases, the constructor alone refused 497, and 88 of 744 right ones.
With PyTorch's public `register_package` hook it refused 672, and 46 right ones, but newly missed safetensors, the legacy format and a callable `map_location`.

The 12 have one seed, and set `.data` from a site's own data, from a lone rank's own generator, or from NumPy's arrays at rank 0's site alone. The error gives the lines that they need.
Those still missed were missed before: NumPy or pickle where every site has its own seed and no two share a checkpoint. See [the limits](limits.md#beyond-any-fix).

## What failed

- **The aim was to drop five or more of the seven patches, and one went.** `torch.frombuffer()` took its place.
- Samples of what `torch.load()` reads seemed to cover DCP, and the whole matrix agreed. The harder cases did not: weights that are perturbed after `dcp.load()`, ranks that have read both checkpoints, and sites that use different readers.
- Without a look at the process's memory map, 15 cases of mapped NumPy arrays passed, of 1,136 wrong ones.
- Following safetensors' bytes had been turned down once, since a random model that is cloned through them passes for a checkpoint. That is an error with a remedy, and the other choice was a wrong model.
- An independent check of 696 other starts found older checkpoints that newly passed: in FP8, or loaded by each site's first rank from a reader that is not followed, or from inside an object. It also found right scripts that were newly refused:
  `weight_norm()` or `deepcopy()` after a load at rank 0. Now objects are searched, a loaded value may differ only as the sites' seeds do, and a copy keeps its loads. None of the 696 is worse than in 9d5efc6.

The seed as DDP wraps the model is not enough, since scripts seed again after making it. So a public hook notes the generator as each parameter is made. The kind of CPU and GPU counts as part of a seed,
since one seed may draw other values on another. That has not run on unlike machines.
