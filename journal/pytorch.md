# Driving Braid from PyTorch

This is the first design, on PyTorch 1.13. [undo.md](undo.md) replaced its rule for ending a step and its lack of threads.

## When does a step end, in a script that never says?

`init_process_group("braid")` has to be the only change to a script, yet DDP's buckets must overlap and
commit together. Options considered (only the last was built):

- A step for each operation: safe, but buckets would queue behind each other's commits.
- Provisional until `commit()`: an unchanged script would apply gradients that never committed.
- **A step ends when someone waits for it, or when `backward()` ends**, unless `begin()` was called.

There are no threads. All calls on the site's own process group happen in program order, even in a failed
step, and a site's ranks swap one flag after each wait so that they all raise at the same point.

## Three traps

1. Work made from a failed future reports success (known beforehand), so `Work.wait` is our own. But raising
   inside the backward pass leaves DDP's reducer half done. So futures always complete, DDP finishes, and a
   second autograd callback, queued from the first, raises.
2. I assumed that C++ keeps a Python `Work` alive. It keeps only the C++ half, whose `wait` then blocks for ever:
   `find_unused_parameters=True` hung. The last two steps' works are now retained.
3. An exception that passes through DDP's C++ `wait` comes out as a plain `RuntimeError`. `wait` stays quiet
   while `backward()` is about to raise the real one.

## The cost over Go

Copying 75 MB into shared memory took 10 ms, but 88 ms on first touch. A large all-reduce therefore goes as up
to eight equal pieces, so that copies overlap the transfer; equal, so that sites which disagree on the size
still disagree on some piece. The agent also faults result pages in outside the endpoint's lock, because the
first step was slow in every early run. Neither gain was measured alone.

`make bench-torch` starts each PyTorch step at the moment of the traces at which the Go run's began. These
runs are larkspur.json at 1/10 with 4 ranks a site, with fewer steps and gaps of 3 or 4 s. **All were on a
machine busy with other work** (load 30 to 240 on 32 cores), and each column ran at a different time.

| steps | Go, mean s | one tensor | DDP's buckets | |
| --- | --- | --- | --- | --- |
| 8 | 2.86 | 3.30 (1.15 x) | 3.92 (1.37 x) | before pages were faulted in early |
| 8 | 4.05 | 5.28 (1.30 x) | 4.10 (1.01 x) | the same |
| 8 | 8.70 | cut short | cut short | one Go step took 36 s |
| 6 | 2.71 | 3.65 (1.35 x) | 2.96 (1.09 x) | one step of 9.0 s; the other five took 2.51 to 2.64 |
| 6 | the same run | 4.99 (1.84 x) | | one step of 15.2 s; the other five took 2.54 to 3.40 |

Two more runs of four steps were cut short. An ordinary step costs about what Go's does, but the limit of
1.15 x on the mean is not shown by these runs. Go's steps stalled too, so load is the likely cause of the
long ones.

A later run bears that out (commit e7a0a9d, `versus_go.py --compute 4`, 12 steps, load 23 to 38). Go averaged 2.83 s,
one tensor 2.86 s (**1.01 x**) and DDP's buckets 2.78 s (**0.98 x**), and no step took over 3.7 s. It is one run, with 4 s gaps.

## The example

Twelve ranks at six sites, 40 steps, ten relays killed and one step aborted: the same weights at every rank,
a loss within 1.6e-7 of Gloo's, and 89.6% of the test digits right.
