# Guarding the model, and not only the sum

Ranks compare digests of their training state inside a step that they take anyway, as often as half a percent of the time allows. If one bit differs, all raise `DivergedError`, with the
site and the tensor. A backward pass refuses gradients that a failed step has spoilt. And an elastic step agrees on buffers and on which parameters were used, as well as on the sums.

## The problem

A review found that Braid could commit every sum correctly while the sites trained different models, or a wrong one.

| case | cause | now |
| --- | --- | --- |
| uninitialised gradients on a GPU | a wait that timed out collected the results, without the callback that copied them to the GPU | every range is yielded to whoever copies, whoever waited first |
| a barrier before the elastic loop | "no commits yet" stood for "not yet given the first state" | `Elastic` owns its job, so nothing else can take a step |
| a layer that one site skips | DDP writes no gradient for what its own world did not use | the sites agree on what was used |
| BatchNorm | DDP shares buffers only within its world | each step carries the first member's |
| 211 or 100 after a retry, for 111 | the undo puts back what Braid wrote, not what autograd added or FSDP2 consumed | the next pass raises unless the gradients were zeroed |

Each of the first four left the sites different, so one check catches the family, with the members of it that nobody has found yet.

## The digest

Only the chosen ways were built, so the others have reasons and no numbers.

- **Not a hash on the CPU:** a GPU's weights would have to be copied out. **Not a plain sum of the bits:** it misses swapped rows, and errors of one unit in opposite directions, which is how drift looks.
  Each word is multiplied by a fixed random number and added modulo 2^64, which any device does exactly, in any order.
- **One `max` over (digest, -digest)** gives the greatest and the least. It needs no gather, so it works in elastic jobs and in replayed steps. Only after a difference is there a second step, with a table by tensor and site.
- **How often** is agreed in the same reduction: each rank proposes an interval from its own measured cost, and the longest wins. A fixed interval would be too dear for a small model and needlessly late for a large one.
  Only committed steps count towards it, since ranks leave a failed step at different points.
- **DDP is found by a registration hook,** so a plain script is guarded with no line of its own.

Fixed jobs compare parameters only. An optimizer's state may rightly differ, as under ZeRO, and a false alarm would stop a good run; a real difference reaches the weights in one step.
A site that returns is compared in its second step as a member, because nobody knows before a step commits that it will be in it. So one step may hold its gradient before all stop.

On a CPU, with two sites on loopback and plain DDP, this is all the time that the worse rank spent in the guard. One run each, of 100 to 750 iterations.

| parameters | an iteration | comparisons | the guard's part |
| --- | --- | --- | --- |
| 1,632 | 16 ms | 12 in 752 | 0.26% |
| 1.6 million | 88 ms | 17 in 375 | 0.37% |
| 25 million | 727 ms | 2 in 106 | 0.48% |

The first took 2.7% on an overloaded machine, while each pass woke the pipeline's threads to ask about a step that had ended. It no longer does.

## The retry

Making a retry of the last pass right would take a copy of every gradient before each pass. Raising is free. DDP's gradients are never zero after a failure, so a hook looks at them once, just before the next is added.
FSDP2's lost passes leave no mark, so the failed step fills those gradients with NaN, which either kind of `zero_grad()` clears.

## Buffers without a root

A broadcast's root can be lost in the step that needs it. An average would round constants, and a lossy codec would ruin them. So each 32 bits travel under their rank's number, and the minimum is the first member's, exactly.

## The drawn loops

`make loops` draws whole loops (DDP or HSDP, elastic or not, accumulation of each kind, buffers, skipped layers, a GPU's staging, an abort, a site that leaves and returns), and compares each with one process,
and all ranks bit for bit. In its first 60 seeds it found a bug in the new code. A site that replays a step may use a layer that no member did; DDP then left it a gradient of zeros where the members had none, and
weight decay moved it. The guard also caught a mistake in the test itself: `model.zero_grad()` after FSDP2's forward pass misses the root's gradients, and only a returning site started without them.
