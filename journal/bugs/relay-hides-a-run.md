# A relay's key could speak for a whole quorum

**Found by** reading what is left once [wills and views are signed](relay-forges-a-will.md).

**How it showed.** Founders are told that a name has no run. They found another, and the old one commits beside it.

**Cause.** Relays did not sign their answers, nor hosts their questions, and each passes through one relay. Hosts and relays also took one relay's word for a view, a fence or an end.

**Fix.** A relay's key now speaks for that relay alone. [The wire protocol](../../docs/wire.md#runs-internalprotopanel) has the layouts.

| The lie | What stops it |
| --- | --- |
| It answers for others, or replays an answer under a new ticket | Each answer has a tag that only its relay and the asking process can make |
| It asks in a host's name, or alters a question | Hosts sign every question |
| It makes up a view, a fence or an end, in an answer or a page | Each goes everywhere with its host's signature, its warrant |
| It passes for a node of protocol 2 | A run's id says that it is signed, and hosts take no answer without a tag |
| It sends a page in another's name | Only a signed page makes its sender a source, or an elder that has been met |
| It says that a process has ended, so that founders fence too few | For a run on several sites, two relays must each have seen one end |
| It claims the newest cluster file, and so hides that others list more relays | Hosts keep each relay's word apart |

Dates have no part in these checks, so no clock or expiry stops a job. A warrant outlasts its key's revocation, or replacing a key would wipe its runs.

**Cost.**

- A step asks one or two questions. Each now takes its host 38 µs in place of 3, and each relay 90 in place of 7; each answer takes the host 5 in place of 2. That adds 0.1 to 0.25 ms to a step, or up to 0.45 ms at a site of 40 relays.
  A check has 219 bytes in place of 109, and its answer 124 in place of 103. These are from `go test ./internal/sys/pki -bench Check`, on a busy virtual machine.
- A finished run takes 250 bytes at each relay, not 60, so [the store fills](relays-never-drop-a-run.md) after 4 million. A page holds about 170 of them, not 512.
- If just one relay saw any process of a run on several sites end, its relaunch needs every relay of two sites, as if none had.
- Relays must be upgraded before hosts. A host of 0.2.0 cannot change or end a run that newer ones founded. `braid status` names either.
- A node's key can be replaced 400 times, not 800.

**Tried, and not taken.**

- A certificate in every question left a site behind a link of 70 kB/s out of its founding. Questions that are often repeated now leave it out once the relays have it.
- A warrant at first had the founders' kind for the run that they fence, which would have spread to every relay. A fence now has its run's.
- Signed answers would cost a host one verification for each of its site's relays in every step.
- If a relay took a run for signed from its first signed question, a liar could get there first.

**Left.** A relay can [deny its own vote](relay-denies-its-vote.md). A run with a founder of 0.2.0 has no warrants until it is launched again.
Unsigned pages still end a relay's catching up, as an upgrade needs, so a liar can leave an empty disk short of runs. That takes two bad disks, with the liar's.

**Test.** `TestDrawnLiesOfOneRelayHideNoRun` draws eight kinds of lie. Without the second witness, 5 of its 38 seeds with a false end forked. Also `TestARelayThatAnswersForTheOthersCannotHideARunFromFounders`, `panel/signed_test.go` and `pki/notary_test.go`.
On real processes, a fixed and an elastic job went from 0.2.0 to this build one node at a time, and then through new keys, an empty disk and a relay's return to 0.2.0.
