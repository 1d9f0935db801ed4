# The main job on real machines, with capacities

**The questions, written before any machine was started.** [Relays'](full-relays.md) and [hosts' capacities](host-capacity.md) were built on a lab that imitates slow machines, and `full-hosts` showed that the imitation can mislead.

1. Do they shorten the tail on machines whose processors really are stolen, and does a site with too few relays still collapse? Where does the time go now, and does `braid why` agree with a separate meter?
   A quarter of [the full size](where-the-time-goes.md) answers this: 10 relays and 11 hosts a site, with a quarter of the bytes and of each link, so that each machine has the same load.
2. After the changes that follow from that, how long does the main job take at full size, beside bfd7c2bb? The tail and the commit grow with the number of hosts, so no smaller cluster says.
3. Asked after the first was answered: in mid-step the links carry 65 to 85% of their capacity, with machines half idle. Which rule holds them back? The lab's machines have no such noise, so each suspect is switched off in turn, at a quarter of the size.
