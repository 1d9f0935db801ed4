# Installing and launching

**One wheel holds the package and the static binary. Each site is its own PyTorch world, started by its own scheduler, with the agent
wrapped round `torchrun` under Slurm and beside it as a sidecar under Kubernetes.** The aim was that a researcher types `pip install` and
`sbatch`, and that nothing of ours decides where anything runs.

## The wheel

The binary goes among the wheel's scripts, so `braid` on the path is the program itself and not a Python shim that signals would have to cross.
Hatchling does that with a hook of 20 lines; setuptools needs two of its commands overridden. The archives take their binary out of the wheel, so there is one build.
`pyproject.toml` moved to the root, since `pip install .` needs the Go source.

## `braid agent -- COMMAND`

A shell script would have to start the agent, wait for its socket, notice that it had failed, pass signals on, and stop it only after the trainer, on every node.
The agent now does that, as `ssh-agent` does. It also keeps its socket out of the node's folder, which is on a shared file system.

The first version passed SIGTERM on at once. Slurm signals every process of a job, so `torchrun` got two, and the second broke off its clean-up
with a traceback inside a traceback. The agent now waits 3 s before it passes one on.

## A world for each site

One world over all sites needs PyTorch's store, which has no authentication, to be reachable across the internet, and a site that is requeued could not
come back alone. So the script and the chart launch sites apart. The example's `--sites` lets a job use fewer hosts than the cluster has.

The Slurm test runs the real daemons on the lab's hosts. Its requeue case drains the job's machine, and that found something: a host's `admin` address named
one machine, so the agent could not start on the next. A host's folder must say nothing about machines.

## Relays as a StatefulSet

Each relay had a Deployment, for the sake of its own Secret, and Helm updates all Deployments at once. A disruption budget does not slow that, as it
binds only evictions. Going in turn needs either a hook with rights over the cluster, or a StatefulSet, which is made for it. The price is one pod template, so each relay's pod
holds its siblings' keys. One relay's key can already forge any traffic, so that widens only what must be replaced after a leak. Hosts' keys differ in power, so
hosts have [a Job each](host-keys.md).

## Shared memory

The usual trouble, a `/dev/shm` of 64 MB, does not apply: ranks pass a memfd. Its pages count against the control group of whoever touches them first, and the
failure is a silent kill. So a rank reads its control groups' limits before its step first grows by 8 MiB, and raises an error that names the setting. That is a
help and no guarantee, since the trainer and the agent allocate too. The test uses copies of the kernel's files, and a real limit only on address space.

## DNS rebinding

The admin server answers only for an IP address or a name that it knows. Guarding just the page would have left `/metrics` and `/readyz`, which show the same things.
The cost is that a Prometheus which scrapes by some other DNS name needs `BRAID_ADMIN_NAMES`; the refusal says so.

## On real machines

The guide was followed from the wheel on three machines, in 57 s, and all three sites ended with the same weights. They had no GPUs.
The Kubernetes chart and the dashboard have not been run on a real Kubernetes or Grafana.

## The histogram

Buckets are a quarter apart from 0.5 s to 25 s, since with the usual doubling a step that went from 2.1 s to 3.9 s would not move any quantile.
