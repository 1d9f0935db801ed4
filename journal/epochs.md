# An elastic epoch is what `attempts()` was given

A site that returns runs its script from the top, and must come to the loop that the members are in. A loop is now known only by its number, or else its end, and none that was left early may be called again.
Nothing counts `break`s. `python/braid/torch/elastic/_epochs.py` has the rule.

## The problem

The state held the iterations at which the members had used `break`, and a returning site passed over one call for each. To tell a `break` from a loop that was merely taken up again, it compared digests of the state. Three scripts then
had a site's gradients counted in the wrong loop, with no error: [two loops with one number, or with one end](bugs/two-loops-with-one-number.md), and [ends that are added after a `break`](bugs/ends-added-after-a-break.md).

## Options

| | The three | The documented example | `zip` with a loader, and a failed attempt | Unnumbered `attempts()` and `break` in each epoch |
| --- | --- | --- | --- | --- |
| Every call but the last needs a greater number (a prototype) | errors | **refused** | refused | refused |
| Refuse any call after a `break` (a prototype) | **one stays wrong** | works | refused | refused |
| Refuse a repeated number or finite end, and go on counting (a prototype) | errors | works | works | counted |
| **Refuse any repeated name, and count nothing** | errors | works | works | refused |

The third breaks fewest scripts. But a count needs a known start: with two such loops in an epoch, a site whose checkpoint is from inside the second begins in the first (argued). The upgrade is `epoch=epoch`, which the documents already asked for.

A loop's name needs no order. The state lists those that were left early, the present one, and the one before. That last one also stops a site that skips an epoch because it takes its ends from the state.

## Why not the step's label

`braid.torch.iteration(n)` is compared by the label, which aborts the step at every rank and does not say who is right. An elastic job must know that: a site that counts batches follows the members out of its loop, and one that is astray
stops alone. So the call and the iteration travel in the maximum that every attempt already takes, beside how long each site has had its state. A label as well would compare the same thing twice.

## What failed

- **The folder was expected to lose 350 lines, and lost about 45.** That estimate was for the first option. Unnumbered epochs keep all that passes over an epoch, guards its checkpoint and levels a site's ranks.
- The guard on saving after a site's first `break` looked needless, since such a script is refused at its next call. But it saves before that call. It was put back.
- A site's ranks no longer told each other of a `break`. One that left alone then hung in a collective that the others did not make. They tell each other again, and all stop.
- A site that had read a guessed end was stopped only under the same number. Of 60,667 returns to 3,000 drawn scripts, 12 then entered the wrong loop: an unnumbered one after numbered ones, or the first of two with one number.
  Both are refused now, and none of 57,205 is wrong (`test_elastic_drawn_epochs.py`).
- That left two wrong loops, both at a site without the run's checkpoint. One took its next end from the state, which had jumped. Such a site must now have passed over an epoch that ends at the checkpoint,
  so a resume in the middle of an unnumbered epoch needs `epoch=epoch`. The other joined the second of two loops with one end. Refusing that by the calls would refuse every plain loop that resumes with a site behind.
  So the state also says which statement made the run's first call. It is used only to refuse.

[What no rule can tell apart](limits.md#beyond-any-fix) is listed with the limits.
