# The journal

Why Braid is built as it is: each problem, the options with their numbers, and the wrong guesses.
Numbers here are of the day, and name their commit where it matters. The current ones are in [the manual](../docs/performance.md).
The commits of 0.2.0 up to 97d43fa2 survive only as that one. So most hashes after 9d5efc6 no longer resolve, and the code of designs that lost in that time is gone.

**Figures**
- [where-the-time-goes.md](where-the-time-goes.md): the main job on 492 machines, by phase, beside its limit
- [real-machines-with-capacities.md](real-machines-with-capacities.md): the same job after capacities, beside bfd7c2bb
- [hard-cases.md](hard-cases.md): the hard scenarios after capacities and detours, and what got worse
- [uneven-machines.md](uneven-machines.md): stolen time in the lab, why the first half took 2.5 s, and the corpus's baseline
- [least-time.md](least-time.md): one linear program for links and machines, and how it was checked
- [figures.md](figures.md): every target beside what was measured
- [cost-of-fixes.md](cost-of-fixes.md): the fixes since 0.2.0, timed beside it
- [untested.md](untested.md): open bugs that have no test
- [baseline.md](baseline.md): the first whole version, which later ones are measured against
- [peers.md](peers.md): Gloo and Open MPI on the same links, tuned as well as we could
- [full-size.md](full-size.md): the whole 3 GB on 433 virtual machines, and earlier runs
- [scale-simulated.md](scale-simulated.md): how each cost grows, up to 1,000 nodes

**Crossing a link**
- [lanes.md](lanes.md): UDP or TCP, how many lanes, parity or resending
- [one-rate.md](one-rate.md): a link has one rate, decided by its site's lead, and padding has one budget
- [uplinks.md](uplinks.md): finding the uplink that a site's links share, and dividing it
- [hauls.md](hauls.md): finding the long haul that two metros' links share, and using one of them
- [prices.md](prices.md): the cheapest plan within a slowdown
- [shares.md](shares.md): jobs share links by weight; overlapping jobs' detours
- [narrow-sites.md](narrow-sites.md): among many sites, a narrow uplink is kept for its own work
- [probes.md](probes.md): five faults of the probes before a step
- [shapers.md](shapers.md): a probe that nothing slowed is believed only a little, and a link that wavers is held to its level
- [swings.md](swings.md): links that swing or blink, and why finding rises sooner gained nothing
- [diversions.md](diversions.md): finding rises, sums and results that choose their ways late, and why `swings` still misses
- [crowded-links.md](crowded-links.md): paces and sidings, where many paths share a thin link
- [rate-control.md](rate-control.md): the design before that, and how pulses find other tenants
- [reordering.md](reordering.md): lanes measure how far packets are overtaken
- [ways.md](ways.md): ports weighted by queue and loss, and UDP compared with TCP's pings
- [black-holes.md](black-holes.md): small TCP segments between sites, and a padded handshake, for paths that drop large packets
- [firewalls.md](firewalls.md): sites that only dial out, swallowed ports, and trying other ways past a policer
- [back-pressure.md](back-pressure.md): bounded queues that cannot deadlock, and no head-of-line blocking
- [sick-machines.md](sick-machines.md): relays examine each other over the LAN, and avoid one that does worse
- [full-relays.md](full-relays.md): each relay measures its capacity on the LAN, and carries by weight
- [circles.md](circles.md): in a large site a host attaches to only some relays

**Choosing the way**
- [planner.md](planner.md): one small simplex packs trees and routes streams, without herding
- [many-sites-planner.md](many-sites-planner.md): beyond twelve sites, a forest in place of the simplex
- [gossip.md](gossip.md): a lead sends its own row, and others only to those who lack them
- [openings.md](openings.md): each step brings the next one's first trees, so a small one takes three delays
- [rooted-trees.md](rooted-trees.md): trees for the other collectives
- [schedule.md](schedule.md): a group's first member gives each slice its trees, a little ahead of need
- [host-capacity.md](host-capacity.md): each host measures what it can carry, and trees are fitted to that
- [dealt-groups.md](dealt-groups.md): groups move from a slow host to its siblings between steps, by a deal that needs no agreement
- [adders.md](adders.md): a sibling with no step of its own adds and forwards for a slow or busy host
- [full-cards.md](full-cards.md): why a full host's card was idle on real processes, and what keeps it busy
- [the-tail.md](the-tail.md): where a step's time above the floor goes, and what shortened it
- [calendars.md](calendars.md): a step of middling size is booked by slots of time; what did not shorten a large one
- [delay.md](delay.md): a result may leave its planned tree
- [no-controller.md](no-controller.md): without a controller, a job improvises its trees
- [objects.md](objects.md): copies and versions, whose pieces every receiver passes on
- [verified-copies.md](verified-copies.md): copies trust neither names, times nor the cache
- [merging-through-links.md](merging-through-links.md): one rename turns all of a folder's names from the old files to the new
- [detours.md](detours.md): a tree's edge is any mix of paths through other sites
- [subsets.md](subsets.md): a job on some of the sites gets trees of its own

**The sum**
- [averages.md](averages.md): a partial sum is scaled so that it cannot overflow
- [compression.md](compression.md): lossless by default, with two-bit codes for exponents
- [rounding.md](rounding.md): 8 or 4 bits, with scales that are rounded down
- [check-of-the-sum.md](check-of-the-sum.md): hashes and a linear check catch a wrong adder, codec or memory

**Agreeing**
- [commit.md](commit.md): one decree of Paxos for each step, with no disk
- [fast-commit.md](fast-commit.md): why the commit keeps two delays; two relays, a tally, and batches of notices
- [views.md](views.md): one way to change a view: a decree on a panel of relays
- [names.md](names.md): one run for each name: claims, fences, and a check in every step
- [lone-disk.md](lone-disk.md): no single bad disk brings a run back
- [only-relay.md](only-relay.md): the machine's memory vouches for a cluster's only relay
- [relay-state.md](relay-state.md): what a relay keeps on disk, and what it does when that fails
- [labels.md](labels.md): labels go in the votes, and causes have types
- [step-numbers.md](step-numbers.md): no aborted step's number is used again
- [lateness.md](lateness.md): a site is called late only on its own word
- [elastic.md](elastic.md): each decree chooses a job's whole next record, members included
- [catching-up.md](catching-up.md): a returning site fetches one state, and replays the steps since
- [seats.md](seats.md): it gets a seat only when level, and the members pause if it cannot gain on them
- [grace.md](grace.md): a late site loses its seat, and keeps its state
- [custody.md](custody.md): one table of reports says who has the state, and an heir is on record before it ends the old run
- [trials.md](trials.md): the sum without a silent site begins before it is left out
- [returning.md](returning.md): what a returning site costs the members

**CPU and memory**
- [sealing-once.md](sealing-once.md): hosts seal payloads, and hops only their heads
- [stripes.md](stripes.md): a fast lane on several cores, and what a relay still spends
- [rounds.md](rounds.md): rounds beside fine pacing, fetching ahead, and why less CPU did not shorten a step
- [wider-kernels.md](wider-kernels.md): where a host's CPU goes, and what AVX-512 gains
- [fused-kernels.md](fused-kernels.md): a one-pass adder and codec, and why they save a host only 6%
- [bursts.md](bursts.md): a reader carries its burst as far as it can; the endpoint's lock; huge pages
- [cpu.md](cpu.md): processors follow the load
- [light-loads.md](light-loads.md): a light relay pays for rounds and not messages; three limits of one host; thousands of tiny operations
- [relay-cpu.md](relay-cpu.md): a lightly loaded relay works in rounds; several flows in a lane; jumbo frames
- [parallel-host.md](parallel-host.md): state machines only decide, and workers touch the bytes

**PyTorch**
- [agent.md](agent.md): one agent for a host, and shared memory
- [pytorch.md](pytorch.md): the first design
- [run-once.md](run-once.md): why a script runs once, and only sums are repeated
- [client-gaps.md](client-gaps.md): unequal sites, global batches, checkpoints across disks, and the last wrong answers of the client
- [undo.md](undo.md): one log undoes whatever an aborted step wrote
- [backend.md](backend.md): every call of PyTorch's, made from a few operations
- [hsdp.md](hsdp.md): FSDP2 across sites, and GPUs
- [one-world.md](one-world.md): each site's own launch joins one world
- [guard.md](guard.md): ranks compare digests of their training state
- [positions.md](positions.md): a script says where it is, and each step compares that
- [epochs.md](epochs.md): an elastic epoch is what `attempts()` was given
- [start-of-ddp.md](start-of-ddp.md): which differences DDP's broadcast may overwrite
- [queued-calls.md](queued-calls.md): calls that every rank has queued share a step
- [sharding.md](sharding.md): FSDP2 sharded across sites, all-to-alls on unequal sites, and JAX on several processes
- [client-costs.md](client-costs.md): waiting messages, a busy thread, memory that stays, and small calls
- [inside-a-site.md](inside-a-site.md): a tree for small calls, the site's own backend, and the cost at 512 ranks
- [diloco.md](diloco.md): DiLoCo's rounds are an elastic job's iterations
- [trainers.md](trainers.md): groups, stores and ranks that span launches

**Operating**
- [certificates.md](certificates.md): our own small authority, renewed and revoked while nodes run
- [host-keys.md](host-keys.md): a host stays a number with a key, though a scheduler picks the machine
- [site-ids.md](site-ids.md): a site keeps its number for good, so a cluster can change while it runs
- [check-of-operating.md](check-of-operating.md): the leads on operating, and the threat model's claims, on real processes
- [upgrades.md](upgrades.md): one encoding that can grow
- [one-protocol.md](one-protocol.md): why a build speaks one protocol, and what disks keep
- [shipping.md](shipping.md): one wheel, Slurm and Kubernetes
- [watching.md](watching.md): all that operators see comes from the table and the plan
- [diagnoses.md](diagnoses.md): whichever node finds a trouble names the machine or setting at fault
- [trace.md](trace.md): every node keeps a record of its time, and `braid why` gathers them
- [record.md](record.md): hosts keep the record of steps
- [reading-settings.md](reading-settings.md): an empty field is none, and never the default
- [machines.md](machines.md): names, source addresses and the system's limits

**The code**
- [splitting-the-collective.md](splitting-the-collective.md): the reduction, catching up and the job as three packages
- [smaller.md](smaller.md): what was taken out because it showed no gain, and what had to stay

**The lab and the judges**
- [emulator.md](emulator.md): links that are true at high rates
- [floor.md](floor.md): the least time that the links allow a step
- [checking-results.md](checking-results.md): checking every element without sending the inputs
- [causes.md](causes.md): judges demand a cause for every abort, exclusion and loss
- [luck.md](luck.md): tests on real processes that passed by luck, and why they no longer need it
- [ci.md](ci.md): the suites run side by side
- [eased-tests.md](eased-tests.md): every fault test that was ever made easier, and what became of it

**Bugs, and the checks that found them**
- [bugs/](bugs): a file for each that has been found since 3e9c037, mended or open
- [limits.md](limits.md): what became of each limit of the promises
- [bugs-simulator.md](bugs-simulator.md): by the simulator
- [bugs-chaos.md](bugs-chaos.md): by chaos
- [bugs-review.md](bugs-review.md): by reading
- [bugs-memory.md](bugs-memory.md): buffers kept too long, copied too eagerly or shared
- [endings.md](endings.md): resets through `braid forward`, closed streams, and checks on rows and plans
- [one-writer.md](one-writer.md): a leak of the heap, packet numbers after 15 days, and control frames that starved chunks
- [final-check.md](final-check.md): the promises checked afresh, and the soak
- [second-round-check.md](second-round-check.md): an independent check of codecs, weights and elastic jobs
- [third-round-check.md](third-round-check.md): each promise as held, broken or not checked
- [check-of-the-agreement.md](check-of-the-agreement.md): the promises again, with relays' disks that fail
- [check-of-the-client.md](check-of-the-client.md): an independent attempt to get a wrong model from PyTorch
- [check-of-run-once.md](check-of-run-once.md): an independent attempt to break the client that runs a script once
- [check-of-unequal-sites.md](check-of-unequal-sites.md): an independent attempt to break unequal sites, global batches and checkpoints across disks
- [check-of-speed-work.md](check-of-speed-work.md): the promises again, after the grace, openings and sealing
- [check-of-growth.md](check-of-growth.md): an independent attempt to break the adder, refitted trees, copies and the anchor
- [last-check.md](last-check.md): the promises once more, with copies and versions
- [check-of-custody.md](check-of-custody.md): an independent attempt to break the table of reports, heirs and `KeepPlace`
- [check-of-elastic-runs.md](check-of-elastic-runs.md): drawn faults against one process, and what losing several of twenty sites costs
- [midway-check.md](midway-check.md): the promises with dealt groups, changing weights, calendars and diversions
- [check-of-adders.md](check-of-adders.md): an independent attempt to break adders, batches, the tally, bursts and credit
- [check-of-dealing-and-sharding.md](check-of-dealing-and-sharding.md): an independent attempt to break dealt sums, FSDP2 across sites and the client's shortcuts
