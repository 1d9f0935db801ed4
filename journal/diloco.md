# DiLoCo is Elastic, with a round for an iteration

`DiLoCo` gives `Elastic` a common model and an outer optimizer as its state, and syncs one fragment in each attempt. So losing a site, catching up, the guard,
the choice among checkpoints and the closing steps are all Elastic's. [The manual](../docs/diloco.md) has the loss curves.

## The problem

The old example needed every site, had no checkpoint, and failed on FSDP2's parameters. A logged loss was a call between sites, and queued behind the fragment.
Now each site is a world of its own, so that call never leaves it.

## What a site keeps at a sync

Both rules were built. The first, in 587e34a1, sets the weights to the common ones plus what the site has learnt while the fragment travelled, and needs no setting.
The second is streaming DiLoCo's: half way to the common ones. One process took the three sites' parts, for 1,500 iterations of one seed, with 40 inner steps and 4 fragments:

| Rule | Delay | Outer rate, momentum | Held-out loss |
| --- | --- | --- | --- |
| Keep what was learnt meanwhile | 5 | 0.7, 0.9 | 1.508 |
| the same, which is the original DiLoCo | 0 | 0.7, 0.9 | 1.485 |
| the same | 5 | 0.4, 0.9 | 1.503 |
| the same | 5 | 0.7, 0.6 | 1.383 |
| the same, as a plain average | 5 | 1, 0 | 1.437 |
| **Half way** | 5 | 0.7, 0.9 | **1.394** |
| the same | 5 | 0.7, 0.6 | 1.419 |
| One site alone | | | 1.532 |
| DDP, on real processes | | | 1.320 |

We expected the first to win, since it throws no work away. It does so only just, and with a momentum tuned to this short run. The second is good with the usual outer optimizer, so it stays, as `keep`.

## Smaller choices

- **A site that replays does not train.** With inner steps in each replayed round it would never gain on the members. It [trains the first round that has not committed](bugs/returning-site-is-a-round-early.md). Each step also averages who has trained, so a site that has not dilutes nothing.
- **The inner optimizer is not in the state.** It differs at every site. Only the schedule must agree, so that is stepped for the iterations that a site has missed.
- **A retry sends the same weights,** from a copy. So an abort changes no result, and the tests hold it to the reference that has none.
- **The checkpoint holds the site's own model too.** Otherwise a resumed run would lose what the fragments had not yet synced, or take a model that the script forgot to load for a huge step.
- **Error feedback is refused.** A residual belongs to a place and a size in the step, which fragments take in turn.

The runs' times in `diloco-curves.json` are of a machine that was overloaded, and compare nothing. Nothing was run on a GPU.
