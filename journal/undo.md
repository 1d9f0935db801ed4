# One undo, and steps that do not depend on waiting

An abort now restores what the step *wrote*, from one log, and no collective has an undo of its own. A collective is a
pure function from inputs to values. One place saves each output, and one place writes it. An input can be lost only by
being written to, so putting the outputs back, the latest first, is right however the tensors overlap, and a new
collective has no case to forget. The state of a job changes only on threads where no signal's handler runs. And the
calls alone say what a step is: `begin()` to `commit()`, or one backward pass, or one collective.

## The problem

A review of e57b9ff found three wrong answers, and they had one cause: each operation saved its own *input*, in its own way.

| program, aborted and retried | committed | right |
| --- | --- | --- |
| `all_gather_into_tensor(buf, buf[rank])` | [0, 0, 3] | [1, 2, 3] |
| `reduce_scatter_tensor` in place | 5 | 3 |
| `all_reduce(x); broadcast(x)` | 9 | 3 |

The first two had no undo. In the third, the NumPy layer and the PyTorch layer each had one, and they ran in the wrong
order. The NumPy layer also noted its undo before it had copied the input, so a signal between the two "restored" the
step before. And `is_completed()` reported on the agent, while only `wait()` wrote the tensor.

## The options

Only the chosen ones were built, so the others have reasons and no numbers.

**When to save.** Writing nothing until the commit needs no undo, but DDP and chains of calls need provisional results.
Saving just before each write puts a copy of the gradient between its arrival and the commit. So outputs are saved just
after the launch, while the data travels, into pages that the next step uses again. It costs one more copy in memory:
the old undo borrowed the input's shared memory, which is how it came to restore another step's.

**When to restore.** Not when the failure arrives: the caller may be in the middle of `x /= n` on a provisional
result, and would write over what was put back. It is done once the caller has ended the step and is waiting.

**Signals.** A handler can raise between sending a request and noting it, and a request to commit that is sent twice
votes in the next step. Masking signals does not help in a process with other threads, as Python runs the handler in the
main thread whichever thread took the signal. Making each statement safe to repeat is a list of cases again. So replies
are read by a thread, and each change of state is handed to another while the main thread waits (`_threads.py`). A
signal can also come just after a commit, so no exception can say whether to retry; `settle()` returns the count of commits.

**Polling.** With two ranks a site, a result is finished by a gather among them, and the neighbour may not be polling. So a
true `is_completed()` needs a thread. It needs two, each with a group of its own: with one, a rank that waits for call 1
deadlocks with a neighbour that is starting call 2. Before each exchange the ranks swap one number, the checksum of the
call or "failed", so ranks that leave a step at different points start the next in line.

**What makes a step.** A step used to end when someone waited, so ranks that waited at different points disagreed. Now a
lone asynchronous call is a step. The price is that such calls go one after another unless `begin()` joins them. It also
opens a trap: a rank that has started call 2 when call 1 aborts would pair it with another rank's retry of call 1, and
add unrelated tensors. So steps started before the caller has heard of a failure are skipped.

Reading the code with this in mind found two more of the family. NumPy's `Handle.done()` was true before `out` was
written. An interrupted `fetch` went on writing to memory that the next step used for its inputs. Inside a site, an
average of bfloat16, float32 or float64 near the type's limit overflowed in the sum.

## The check

`make programs` draws programs of up to four steps from every supported collective, reduction and type, on strided and
overlapping views of one buffer, with values at the largest and smallest that each type holds. Each rank waits, polls or
takes a future at moments of its own. Ranks abort before any call, take real signals at random times, or have an exception
raised before any line of the package. After every failure and at the end, all memory is compared with Gloo's run without
faults: exactly, except for sums that can round, products and averages of floats, which are within a bound of Gloo's in float64.

| run | result |
| --- | --- |
| seeds 1 to 10,008, at b9f8dc8 | all agree, through 4,730 aborts and 8,279 signals; 397 s on a busy machine |
| seeds 20,001 to 30,008, at bc4ced7 | all agree; 269 s |
| 150 programs on PyTorch 2.11 | all agree |
| planted: outputs put back in the wrong order | caught at seed 8 |
| planted: steps behind a failed one are taken | caught at seed 14 |
| planted: a lone call is complete before its commit | caught at seed 84 |

The campaign found nothing that the design had missed. Reading did: I had entered inference mode on the two threads with an
object that nothing kept alive, and a future asked for in a backward pass's last callbacks, as DDP does with
`static_graph`, would have waited for itself.

## The cost

An all-reduce in a job of one site, which leaves only the client and the agent; medians of two runs each, taken alternately
on a machine with a load of 60 to 80 on 32 cores:

| bytes | before | after |
| --- | --- | --- |
| 16 | 0.41 and 0.39 ms | 3.8 and 1.9 ms |
| 79 MB | 76 and 60 ms | 62 and 55 ms |

Passing a call between threads costs a few milliseconds there, beside a commit of tens or hundreds. [A later profile](hsdp.md#where-the-time-goes-at-110) has the cost in a whole pass.
