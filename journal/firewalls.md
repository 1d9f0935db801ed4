# Firewalls, policers and strangers

A relay with no `addr` only dials out: it leaves idle connections with the far relays, and knocks for their UDP. A pair of ports that goes unanswered is replaced.
The turns at many ports and at TCP that are described below have since been [replaced](ways.md).

## The problem

A new operator's trial of some fifty conditions found six that Braid did not survive, or survived slowly. Each came from one rule.

| condition | the rule that caused it | now |
| --- | --- | --- |
| a site may only dial out | a lane's sender opens it | it takes an offer, and is aimed by knocks |
| a floating address | the kernel chose an acknowledgement's source | the packet's own destination is handed back to it |
| one pair of ports is swallowed | a lane kept its first socket for life | a flow that has no answer for 2 s gets a new port |
| 1,600 idle strangers | the relay stopped accepting at 512 handshakes | the address that has most under way loses its oldest |
| a policer for each flow | a lane under 1.5 Gbit/s kept to one port | a turn on 16 ports |
| a limit on UDP | TCP stood in only for a lane that was down | a turn on TCP |

## Dialling out

Only this design was built. `e2e/lab/firewall_test.go` runs it behind Linux's connection tracking, with a NAT that gives every flow a random port.

- **It is declared, not detected.** Detection needs a timer, and a race between dialling and waiting. An address that nobody can dial is simply left out, and `doctor` fails where one should have been.
- **An offer to every far relay,** not only to the partner. That is relays × far relays idle connections at such a site, but the search for a partner, and all that it does about faults, is unchanged.
- **TCP alone** would have needed no knocks, but is slower: 3.56 s a step against 2.44 s on the link below.
- **The lane leaves from the relay's own port,** by a second, connected socket on it. Punching a hole from any other port fails behind that NAT.
  So such a lane is one flow, and neither a fast lane's extra ports nor the turn on many reach it.

At 0.5% loss a step took 2.47 to 2.50 s before one site was walled in, and 2.46 to 2.51 s after. A wrong guess: `status` called the link between two such sites down for good, since it had once worked.

## Policers

Two sites, 200 Mbit/s, 100 ms, 0.1% loss, 50 MB uncompressed, so a floor of 2.0 s. One run each, beside other work.

| seconds a step | before | the first step | later ones |
| --- | --- | --- | --- |
| no policer | 2.44; on TCP lanes 3.56 | | |
| `--udp-mbps 20` | 22.2 | 8.7 | 3.3 to 3.7 |
| the same, at 180 ms and 1% loss | 23.6; on TCP lanes 4.9 | 13.3 | 4.1 to 4.7 |
| `--flow-mbps 50` | 9.07 | 6.7 | 2.8, then 2.5 |
| a policer for all traffic, 1% loss | 2.58 | | 2.5 to 3.1, and one of 3.9 for TCP's turn |

- **Always using 16 ports** needs no turns, and lost: where a flow's route depends on its ports, by up to 30 ms, a step took 4.38 s against 2.49 s. It was a change of one character, and was not committed.
- **The lead decides,** so all of a link's lanes change together, and one figure is compared.
- **Nothing is tried beside tenants.** TCP would win by taking more than the operator's share.
- Two mistakes each kept a link on UDP. I first left the gaps between frames out of the rate, which made 2 Mbit/s look like 10. And I began TCP's turn when it was ordered, though at 180 ms its connections took half the turn to open.
- **A turn that the work does not fill shows nothing.** While the link back is still policed, an all-reduce feeds this one no faster than before, so many ports seemed no better, and that verdict stood for an hour.
  Under a limit of 2 Mbit/s for each flow, 15 of 26 runs stayed at about 4.5 s a step, where the others reached 0.7. A turn's time now counts only while the link is full, or is faster than it was.
  Counting it only while the link is full lost: TCP's turn then never ended, in 8 runs of 8.

On `larkspur.json` no link took a turn. On `policed.json` at 1/50, where no way is better, the first 14 steps took 2.75 s against 2.53 s without turns, and one link wrongly kept many ports.
That would cost time where routes differ by port.

## On virtual machines

Three sites, round trips of 122 to 180 ms, 0.5 to 2% loss, and Linux's own firewall. One run each, every step verified.

- **Dialling out,** with 16 relays a site: six steps took 2.61 s with one site walled in, and 2.61 s without.
- **UDP limited to a tenth** of links of 250 Mbit/s, with one lane a link: 18.5, 9.4, 6.4, 6.2, 5.7 and 6.0 s. On TCP lanes from the start a step takes 4.4 s.
  Three of the six links said why. Two never had the work for a turn, since the plan went round them. So the gain is most, and not all, of what TCP gives.
- The first try stayed at 17 s. TCP's turn was timed while the other links, still on UDP, held the work back, so it never won by three times. Now no turn counts until its way is full or has won.
- At rest the lead decides only twice a second, and we capped the time between decisions at 100 ms. So a gap of 6 s did not count as a pause, and short steps on a policer set the turns off after all.

A limit on UDP that queues, and does not drop, looks like an ordinary slow link, and the turns did not find it.
