# A whole PyTorch backend, and sites that differ

Every reduction now travels on the same trees as a gradient. The other collectives are made from Braid's broadcast and all-gather, and so
commit and undo like the rest. `send` and `recv` use streams and belong to no step. A job has as many groups as its largest site has ranks,
and a smaller site's ranks each take several. PyTorch's own tests decide what "whole" means.

## Integers, float64 and the other operations

They used to be gathered and folded at each rank, at a cost that grew with the number of ranks. A reduce-scatter and an all-gather in Python would have
scaled, but need an all-to-all that Braid lacks. Instead the rule (min, xor and so on) became the upper bits of the element type. The schedule, the wire and the check for a
mismatch then needed no change. These types go one element at a time, are never rounded by a codec, and have the chunks' hashes but
not the linear check of a sum. They have not been timed.

## Gather, scatter and all-to-all

They send every byte to every site. That is right for a checkpoint's plans and for `gather_object`, and wasteful for experts spread over continents,
which nobody should want. With uneven splits a rank does not know how much the others send each other, so an all-to-all is two collectives in one step, and the first gathers the sizes.

## Send and recv

A step needs every rank, and a message has two. A job for each pair would have given messages a commit, but not tags, nor `recv` from anyone, nor two ranks that both send
first. So the agent joins a rank's socket to a stream. Reading that code, I found that a port can be used again by a later group; a stream now opens with its mailbox's name.

## Unequal sites

Padding a small site with idle ranks would need processes that do not exist, and sending everything through one rank a site would waste its other hosts.
Dealing the groups round needs one thing of the library: `JobConfig.Members`, since "group *n* is at host *n* modulo the hosts" cannot
describe two hosts of four ranks beside four hosts of two. Each site sends its mean, and weighs as many as it has ranks.

## PyTorch's own tests

`distributed_test` in 2.15 has 285 tests. With three ranks and no GPU, 195 are skipped on Gloo too. Braid passes 89 of the other 90, both with a rank at each of three sites
and with two at one site and one at another. The exception is the sparse all-reduce: the size of its result is not known beforehand, so the undo cannot save it.
They are loaded as for Gloo, so that Gloo's own are not skipped, and the ranks are forks, which takes the run to about half a minute for each layout.

| they found | the fix |
| --- | --- |
| a rank whose neighbour never came waited for minutes, though the group's timeout was 1 s | the site's groups follow the timeout |
| an abort for lateness did not say that a timeout had passed | it does |

## The drawn programs

Each seed now draws a second program, from the new calls, FSDP's teams and commits that are awaited later, followed by drawn messages. Unequal sites are a fourth layout.
Seeds 1,001 to 2,200 all agreed with Gloo, through 1,100 aborts and 2,417 signals.

## What needed special care

- **`DDP.join()`.** A rank with no data left answers the others' buckets outside any backward pass, so each was a step of its own, against their one. Nothing in the calls
  shows that they belong together, and asking the peers would cost every lone call a round trip. Two of DDP's methods are wrapped instead.
- **Waiting for a future in a hook** hung, as futures complete when the pass ends. Completing them from another thread would let a callback that starts a collective
  race with the next bucket. So `wait()` completes them, in order, on the caller's thread.
- **torchft** starts an all-reduce for each parameter, which would have been a commit each. Its process group holds one step open until `should_commit()`.
  Its DDP hook fails an assertion if `wait()` raises, so inside a backward pass the failure is left for `should_commit()` too.

Lone asynchronous calls still go one after another, and a 16-byte call in a job of one site still costs milliseconds: 2.1 from NumPy and 4.7 from PyTorch, on a busy machine.
