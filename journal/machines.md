# Names, addresses and the system's limits

An independent check recreated situations from public reports about similar systems. The lab had hidden a whole class: its nodes have one IP address each, no names,
no ICMP and ample limits. Options that have no figures below were reasoned about, and not built.

## Names

**Decision.** A look-up belongs to no call. It runs to its end, its answer is kept, and only a process's first is waited for.

With the first of two name servers down, a name took 5 s. A claim had 2 s and a call 4 s, and each cancelled its look-up, so none ever ended.
`braid agent -- COMMAND` never started, and blamed the firewall. Now two sites with such names pair and run three steps in 9.2 s.

| Option | Why not |
| --- | --- |
| Longer limits on calls | They are what finds a dead relay, and the search for a partner cancels calls anyway. |
| Look up before each call, and keep nothing | A TCP lane has nine connections, and each reconnection would cost 5 s. An outage of the name server would become Braid's. |
| Keep answers for a fixed time | Go's resolver does not give the record's lifetime, and a restarted pod would be found late. |

Two more faults had this cause. A relay that starts has 4 s to ask its peers for revocations, so a slow name let a revoked host in. And a second agent's check that its host is vacant passed for want of an answer.

**Several addresses.** Go's dialer stops at the first that accepts TCP, even if that is another relay or a hung one. Racing whole handshakes would not do, since a relay takes a
node's second connection in place of its first. So TCP connections race, 250 ms apart, and handshakes take turns.
The first form began the next call at the head of the remaining list. A claim's 2 s then never got past a hung address; the test with five addresses found that.

A forwarder's destinations still use Go's dialer, which gives a silent first address half of its minute. No certificate says who answers there, so an old address must not be kept.

## The address that a relay calls from

**Decision.** It is the one that it listens on, or else its own `addr`. The kernel's choice is tried too after 1.2 s.

Binding alone would cut off a relay that listens only on an inner network and dials out by another card, which worked before. With the fallback, the kernel's choice can win merely by being first after an outage,
and a pairing lasts for months. So when it wins, the relay's own address gets one more round trip. A relay does not wait for its own name: if that is slow, its first calls leave from the kernel's choice.

## A relay that moves

**Decision.** The hello carries a number that each process draws. A relay calls its own `lan`, and stands by while another process answers there.

| Option | Why not |
| --- | --- |
| Every peer watches the name, and leaves when its address has gone | Balancers rotate their addresses, so lanes would be cut in mid-step for nothing. Thousands of hosts would poll. A relay that only dials out has no address to watch. |
| The younger process wins | It needs clocks that agree, and a service manager restarts the old one. |
| The one that finds another exits | The new one finds the old, if it is started before the name moves. Standing by can be undone. |

An old process that never gets the new file still finds itself. So far relays also prefer the offers of the process whose file is newer, and a TCP lane takes connections only from the process that paired.
A name that leads to two live processes at once is not handled: both serve.

## The system's limits

The agent ended at any error of `accept`. Surviving that was not enough: a download could still hold every descriptor, and a rank's shared memory arrives as one. So forwarded connections get three quarters.
Reading on found three false statements at the limit: a paused rank was called gone, a rank was told that its request carried no descriptor, and the cluster file was called bad.

Go ends a process that is refused a thread, and no code can catch that. It never gives one back, so threads are made ahead, and processors are added only once theirs exist.
In the test, 16 goroutines wait in the kernel at the limit: the process dies without this, and lives with it. The guess that a relay would show it as easily was wrong: the old one carried
100 Mbit/s with its user's threads used up, on those that it had. A process's own memory is the limit that cannot be outlived.

Under version 1 of control groups nothing says how much kernel memory is cache, so all counts as free, up to the machine's `SReclaimable`. That errs towards letting a step try. A group's swap is not counted.

## Diagnoses that were false

| Said | When | Now |
| --- | --- | --- |
| `mtu_black_hole` | ICMP had arrived, but the MTU was read from an idle TCP connection | It is read from the lane's own socket. Checked with a router's ICMP at 1,280 bytes over IPv4 and IPv6. |
| `mtu_black_hole` | a known MTU was too small for any UDP lane | `mtu_too_small`. Merely dropping the warning would have given `udp_blocked`. |
| `mtu_black_hole`, inside a site | a try with full segments failed for any reason, such as a paused relay | Only if it hung while one with small segments passed. |
| open the firewall, or `blind` | a slow name server, no route, a local policy, no descriptors or ports | Each has its own words. |
| correct the address | the name server was down | That, only if the name is unknown. |
| install it | the agent's command could not be forked | It names the limit. |

## What it costs

Two sites of one relay on a link of 100 Mbit/s, three cores of a busy machine, old and new in turn, three times each.

| | Before | After |
| --- | --- | --- |
| a step of 20 MiB, each run's median | 1.67, 1.57, 1.58 s | 1.60, 1.64, 1.58 s |
| an idle relay with an IP address, of a core | 0.50, 0.43, 0.44% | 0.46, 0.45, 0.47% |
| an idle relay with a name, which calls itself every 2 s | 0.50, 0.41, 0.46% | 0.61, 0.64, 0.62% |
| its threads, and anonymous memory | 7, and 3.4 to 3.5 MB | 29, and 4.7 to 5.3 MB |
