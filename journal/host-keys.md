# Hosts' identities under a scheduler

**A host stays a number with a key of its own. `braid export` sends a site all its hosts' folders in one command, and the scheduler
hands each machine the folder of the number that it gives that machine.** Slurm and Kubernetes already decide who may run where, and
already move files or Secrets. Using that adds no service, no secret and no kind of certificate.

## The problem

`braid init` wrote a folder for each host, to be copied to its machine. With 384 hosts, and machines that are picked afresh for every
job, there is no "its machine". The threat model says that a host cannot speak in another's name, and can be revoked alone.

## The options

| Option | Why not |
| --- | --- |
| One certificate for all a site's hosts, each claiming a number | The simplest. But any host could speak as any other, and none could be revoked alone. |
| An enrolment service that trades a token for a certificate | The token must reach every machine, and is then worth all the keys. It also puts a signing key and a new port at every site, and no job could start while it is down. |
| A site's own authority, signing at the start of each job | The same signing key, now held by the account that trains. Revocation would need a record of what it had signed. |
| Tie the number to the machine, and install keys with the site's configuration management | The strongest, and still possible. But it needs root and a key for every machine that might be picked, and a requeued job comes back under other numbers, so it needs spares to rejoin. |
| An Indexed Job, with one Secret and `subPathExpr` to show each pod its own key | Every machine's kubelet would be sent all the keys, and a subPath never sees a new `revoked.pem`. |
| **All folders to the site; a shared directory under Slurm, a Secret and a Job for each host under Kubernetes** | Chosen. |

Only the last was built. The others were judged on paper, as nothing in them is a matter of speed.

## Does a shared directory weaken anything?

It seemed to at first: every node can read every host's key. But the directory is the training account's alone, and the threat model
already trusts every process of that account as the host. Under Slurm such a process can start another on any node of the job, and use that node's
agent. Root on a node has the MUNGE key, and can be anyone. So the site's training account held all the site's hosts before; the threat model now
says so. What is new is that the file system and its backups hold keys. Whoever runs those can also rewrite the training script.

What no design avoids, short of tying numbers to machines, is that a machine sees a different key in each job.

`braid export` exists because `tar c host-us-*` also takes the keys of a site called `us-east`, and any retired keys. It takes roles
by name so that relays' keys, which are worth far more, are not sent along by accident.

## A number that is taken

With a scheduler it is easy to start two jobs on the same hosts. A relay gave a host's traffic to its newest connection, silently, so the
second job broke the first. That rule must stay: it is what lets a host restart while its old connection lingers.

- Refusing the second connection was rejected. Two that start together could each win half the relays.
- A lock file in the folder does not work in a Secret, or on every network file system.
- **So the agent asks first.** Each relay says whether that host has *reported* in the last second. One that is frozen, or whose machine is lost, is
  still connected but silent, and can be replaced. The agent asks again for 6 s, which covers a predecessor that is closing, and then gives up. The first job is not disturbed.
  A relay that hangs delays the start by 2 s at most, and does not prevent it.
- The question leaves a race, and programs that embed the library do not ask it. So a relay that hears an older connection go on reporting
  beside a newer one raises `host_taken`.
