# The journal

Why Braid is built as it is: each problem, the options with their numbers, and the wrong guesses.
Numbers here are of the day, and name their commit where it matters. The current ones are in [figures.md](figures.md).

**Results**
- [figures.md](figures.md): every target beside what was measured
- [baseline.md](baseline.md): the first whole version
- [peers.md](peers.md): Gloo and Open MPI on the same links
- [cpu.md](cpu.md): CPU, and the figures at full rate
- [relay-cpu.md](relay-cpu.md): what a relay spends, several flows in a lane, and jumbo frames
- [circles.md](circles.md): hosts that attach to only some relays
- [full-size.md](full-size.md): up to 625 processes on 337 virtual machines
- [scale-simulated.md](scale-simulated.md): 1,000 nodes in the simulator

**The data path**
- [lanes.md](lanes.md): UDP or TCP, how many lanes, parity or resending
- [rate-control.md](rate-control.md): how a lane finds its rate
- [back-pressure.md](back-pressure.md): queues, path choice, head-of-line blocking
- [sick-machines.md](sick-machines.md): relays and hosts that are alive, and ill
- [schedule.md](schedule.md): who picks a slice's tree, and when
- [delay.md](delay.md): the delay of a step, and results that choose their own way
- [planner.md](planner.md): packing trees and routing without herding
- [no-controller.md](no-controller.md): trees when the controller is dead
- [subsets.md](subsets.md): trees for a job on some of the sites
- [black-holes.md](black-holes.md): paths that drop large packets, or UDP
- [averages.md](averages.md): partial sums that cannot overflow
- [compression.md](compression.md), [rounding.md](rounding.md): fewer bytes, without loss and with
- [check-of-the-sum.md](check-of-the-sum.md): catching a wrong adder, codec or memory
- [parallel-host.md](parallel-host.md): a host's workers, copies, CPU and memory
- [commit.md](commit.md): all or nothing, with no disk
- [elastic.md](elastic.md), [catching-up.md](catching-up.md): going on without a site, and taking it back
- [seats.md](seats.md): a site is seated only when level, the members pause for it, and its hosts go together
- [endings.md](endings.md): resets through `braid forward`, closed streams, and checks on rows and plans
- [step-numbers.md](step-numbers.md): why no aborted step's number is used again
- [lateness.md](lateness.md): whom a missed deadline names

**Around it**
- [agent.md](agent.md), [pytorch.md](pytorch.md): the clients
- [undo.md](undo.md): one undo for every collective, signals, and what makes a step in PyTorch
- [one-world.md](one-world.md): one way to train, outages, small calls and memory
- [guard.md](guard.md): sites that train different models, and retries that give wrong gradients
- [hsdp.md](hsdp.md): FSDP2 across sites, and GPUs
- [backend.md](backend.md): every call of PyTorch's, unequal sites, and PyTorch's own tests
- [certificates.md](certificates.md), [watching.md](watching.md): for operators
- [shipping.md](shipping.md): the wheel, Slurm and Kubernetes
- [host-keys.md](host-keys.md): hosts' identities when a scheduler picks the machines
- [diagnoses.md](diagnoses.md): naming the machine or setting at fault
- [site-ids.md](site-ids.md): permanent site IDs, and a cluster that changes while it runs
- [upgrades.md](upgrades.md): one encoding that can grow, and which protocol is in force
- [emulator.md](emulator.md), [floor.md](floor.md), [checking-results.md](checking-results.md): the lab

**Bugs, by what found them**
- [bugs-simulator.md](bugs-simulator.md), [bugs-chaos.md](bugs-chaos.md), [bugs-review.md](bugs-review.md)
- [bugs-memory.md](bugs-memory.md): buffers kept too long, copied too eagerly or shared
- [one-writer.md](one-writer.md): a leak of the heap, packet numbers after 15 days, and control frames that starved chunks
- [causes.md](causes.md): judges that demand a cause for every abort, exclusion and loss, and what they found
- [eased-tests.md](eased-tests.md): every fault test that was ever made easier, and what became of it
- [final-check.md](final-check.md): the promises checked afresh, and the soak
- [second-round-check.md](second-round-check.md): an independent check of codecs, weights and elastic jobs
