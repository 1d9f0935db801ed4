# Drawn runs, old reproductions and twenty sites

**No drawn run gave a wrong model. The aims for a loss among twenty sites and for the client's length are missed,** and the campaign reached 348 of its 1,000 runs.

## Drawn runs against one process

`campaign_of_faults.py` runs `test_elastic_drawn_faults.py`'s plans: DDP or FSDP2, scripts with side effects, and four faults each, of kills with a return, cuts and aborts at healthy sites. One in three has unequal sites.
It has no DiLoCo and no pauses. A lab's idle relays and agents took more processor time than a run's ranks, so several runs share one, and each meets the others' cuts too. A run still takes about 25 s of a core.

| Code | Seeds from | Runs | Wrong | Failed otherwise |
| --- | --- | --- | --- | --- |
| b3971682, a lab each | 10000, 11000, 12000 | 18 | 0 | 0 |
| with the wait for a paused holder | 20000 | 73 | 0 | 3, all [refused as they joined](bugs/unheard-bid-passes-for-equal.md) |
| and the fix for that | 20067, 21000 | 171 | 0 | 0 |
| 4b5ad88d | 22000 | 86 | 0 | 0 |

Six seeds are in both the second row and the third, two of the three failures among them. Each campaign was stopped by the clock, and the runs that were then under way, or had ended behind one of those, are not counted.

## Old reproductions

All 47 of elastic jobs, DiLoCo, PyTorch and trainers pass. Four of PyTorch's now see no abort, since an outage only delays a fixed job, so they no longer test a retry.
DiLoCo on sites of 2, 2 and 1 ranks finishes; on crowded cores its imports alone had outlasted that script's 50 s. A resume with one site's disk empty stops with `DivergedError` unless the script calls `fetch_checkpoint()`, as the changelog says, and then passes.

## Losing several of twenty sites

`TestElasticScenario` as in [custody.md](custody.md#losing-several-sites-at-once), one run each. With no fault the six steps take 4.28, 4.14, 4.14, 4.16, 4.25 and 4.74 s. The faults strike the second, and last 8 s.

| Lost | At | The last sum begins at | That step costs (aim: 2 s) | Its floor | A return costs at most (aim: 1 s) |
| --- | --- | --- | --- | --- | --- |
| Chicago, San Jose, Paris and Seoul are killed | 0.8 s | 1.74 s | 1.92 s | 2.72 s | 0.64 s |
| Virginia, Ohio and Chicago are killed | 0.8 s | 1.67 s | 2.21 s | 2.72 s | 0.53 s |
| Ohio, London, Oslo and Mumbai are cut off | 0.8 s | 1.95 s | 7.22 s | 8.16 s | 1.33 s |
| the same are killed | 3.0 s | 3.95 s | 8.87 s | 8.16 s | 1.10 s |

A loss costs the work before it, 0.9 to 1.15 s of silence, and what the sum lacks of the lost sites' links. Reykjavik has two links, and the better is to London: that is the floor of 8.16 s, and why the next step was quick, since the relays were back by then.
So no design meets 2 s for those sites, and none that sums anew meets it for a fault late in a step. That would need partial sums from which a site's input can be taken out. Nothing was changed.

Real processes did not fit. Twenty sites at 1/1000 filled two cores, and a step with no fault took 46 s. Over half of their relays' bytes were control messages, on links of a few Mbit/s; that was not traced.

## The client's length

It had 15,384 lines, of which `torch/elastic` has 4,200, and the aim is 13,500. That package was read nearly whole, and scanned for names that nothing reads. Nothing in it can go without a documented behaviour:
[the features that would have to be withdrawn](client-gaps.md#lines) are the same as before.

## Jobs that are still lost

Each of the five in the known issues needs two faults or more. Three rest on a relay's note of a commit being only in its memory, which [was weighed](bugs/most-first-hosts-restart.md), and one on two bad disks. No single rule was found for any.
