# One protocol

**Decision.** A build speaks one wire protocol, and refuses any other as it connects. Stored and signed bytes have a format of their own, which outlasts protocols.
An upgrade across protocols stops the jobs at a checkpoint. One within a protocol still goes node by node, under load.

## The problem

A release spoke its own protocol and the one before. That took a protocol for each peer, port and lane, some forty tagged fields, and a weaker rule wherever an old node could not do its part:

- A run that had met one host of 0.2.0 took unsigned wills, notes and views from relays, until it was launched again.
- Relays served unsigned questions, and took unsigned pages.
- A view with one old first host had no notes to read, and a founder of 0.2.0 was not compared with the others.

It still lost jobs: [one on a single site](bugs/upgrade-loses-a-job-on-one-site.md) in 9 of 9 upgrades. And any change but a new last field took two releases, which rules out a redesign of the data path.

## Options

| Option | Why not |
| --- | --- |
| Speak 3 and 4 | Every changed message needs both forms, and no test builds the old release |
| Raise both constants, and keep the machinery | `wire.Oldest` also encoded runs' ids and signed views, so those would have changed. The rest would be dead code |
| Take the protocol out of each message | It saves a byte. Disks have messages with that byte, so there would be two framings |
| Rewrite disks at the first start | A warrant is a host's signature of the old bytes, and a relay cannot make a new one. There would be no way back, either |

So `wire.Format` came first, with tests of what bfd7c2bb wrote, and then the deletion.

## What stays, because disks have it

Runs whose ids lack the mark of a signed one, which founders must still find and end; views with no revision; and `View.Noted`, which nothing reads, but which warrants cover.

## Wrong guesses

- A voter that answers with no note counts as having one. Its comment blamed relays of 0.2.0, so it was to be deleted. But a relay whose notebook is full answers so too, and the rule stays.
- The tests of `host/naming` were taken to found signed runs. They founded unsigned ones, so one of them passed on 0.2.0's rule that one relay's word ends a process. It now needs two.

## Checked

On real processes, with two sites of two relays. Against bfd7c2bb, hosts and relays refused each other in both directions, and each end logged both protocols. The old binary's advice, "upgrade the older, one release at a time", cannot be changed.

Every process was killed under a running job, and the other binary launched the same name on the same disks. That passed for fixed and elastic jobs, up from and down to both bfd7c2bb and ba4460d8: 8 of 8, once each.

Of 179 seeds of eight families, 178 gave the same time and counts before and after. The other passed too, and its difference was not traced.
