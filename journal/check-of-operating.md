# The leads on operating, and the threat model's claims

## Leads that independent checks of 0.2.0 had left

| Lead | What came of it |
| --- | --- |
| `step_log` under the unit and the chart | [Fixed](bugs/step-log-keeps-a-host-down.md) |
| No volume for the agent; `helm upgrade --reuse-values` | [Fixed](bugs/chart-lacks-the-agents-volumes.md) |
| Two files copied in beside a lone `ca/` | [The steps now copy back whole folders](bugs/lost-folders-get-default-settings.md), and `init` fails until they have |
| A folder from before its key was replaced | [Fixed](bugs/export-after-a-restore.md) |
| How long a rank waits for an agent that never returns | 70 s with `timeout=5`, and it then raises `AgentError`. The other site's was told of a doubt |
| `paths: direct` is published under running hosts | They log a reload, and `status` passes. Only the manual says that a restart is due. By reading, `braid paths` shows direct routes meanwhile. Not changed |
| The size of `revoked.pem` | 105 bytes for each replaced key, over 20. So 10,000 would fill a Secret, and 40,000 a handshake. Nothing refuses the one too many; neither size was run |
| A node whose certificate has expired | It cannot compare revocations, so it has only its own file until it is renewed. [A restore could cause an expiry](bugs/restore-undoes-a-renewal.md), which is fixed |
| A new authority | Two bugs, fixed: [a relaunch](bugs/new-authority-blocks-a-relaunch.md), and [the order of ranks](bugs/new-authority-reorders-ranks.md) |
| The Slurm script | [One bug, fixed](bugs/slurm-export-splits-a-site.md) |
| A wrong clock | [A relay's is named](bugs/slow-clock-of-a-relay-not-named.md); [a leap](bugs/leapt-clock-passes-for-older.md) is open |
| Old copies of relays' state | `TestAJobSurvivesRollingRestartsOfEveryRelay` |
| Counters against the step log | `TestCountersAndLogsEqualWhatClientsSaw` |

No record was found of a run of these: real systemd or Kubernetes; 0.1.0's programs, guide and tests; a frozen run that wakes after a file was copied from another relay.

`TestABackupARestoreRevocationsAndAnUpgradeLoseNothingUnderLoad` follows the manual's steps. It upgrades to a made-up next release; [from 0.2.0](bugs/upgrade-loses-a-job-on-one-site.md) was tried apart.

## The threat model

Each was tried once on relays and agents that ran as processes on loopback.

| Claim | Seen |
| --- | --- |
| TLS 1.3, with a certificate at each end | TLS 1.2 with a good certificate, and 1.3 with none, got an alert. `TestAJobIsLaunchedAgainUnderANewAuthority` has another authority's |
| A relay's own site as clients, and other sites' relays as lanes | Six kinds of node each made four kinds of call. Only a far relay opened a lane, only the site's own attached, and a far host got nothing |
| No answer to a packet that is not genuine | None to 200 random ones |
| An outsider cannot read | A forwarded text was not among the bytes between its host and relay |
| 512 handshakes, for 4 s each | Of 700 idle connections 512 stayed, `status` passed meanwhile, and all were closed by 4.2 s |
| The admin address | 421 for an unknown name, 404 for a profile, 405 for a POST |
| Keys and the agent's socket are their owner's | Both have mode 600 |
| An offered folder | `..`, a link out of it, a pipe and a site that is not listed were refused. Set-ID bits were dropped, and a link arrived as a plain file |
| Only allowed destinations | Another was reset |
| Connections end within a second of a revocation | The relay had dropped the host 0.06 s after the last copy of the list |
| Hosts drop a revoked one's keys | Its forwarded connection carried nothing more, though its relay's refusal alone would explain that |

That connection was **not reset**, which an independent check took for a broken claim. The claim is of connections between nodes, and the page now says what streams do.
When a key is revoked, nobody can tell whether a new one will follow, and a reset would break the streams of a host whose key is only being replaced.
The connection went on whole under a new key (`TestAForwardedConnectionCarriesNothingFromARevokedHostUntilThatHasANewKey`), and was reset by a new process.
A host that is killed while revoked is [a death that no relay sees](bugs/death-that-no-relay-saw.md).

Not tried on processes here: a replayed or altered packet, a relay that reads or forges payloads, a host that speaks in another's name or publishes a plan, an operator that sends data,
another user at the socket, a link to the agent's key, and what the page says of Slurm's accounts and Kubernetes's Secrets.
