# A replaced host that never heard its successor decided alone

**Showed.** By the model, and by an independent check. In a job of two members, a first host is cut off, and the other site goes on with its spare, or with a new process of the same number.
Then that site restarts, and the old host hears so while its successor reaches neither. It committed a step whose number had been used. So could half of four or six members. A sole member that was replaced simply went on.

**Found by** the model, and an independent check.

**Cause.** All that the old host saw was what it would see if the other had only restarted. It relied on having heard any spare's 13 s of calls, and so on timers.

**Fix.** Relays keep notes, in memory, and name their present life in each answer. The rules of 3, 10 and 13 s are gone: that a member has gone is now only a hint.

- A delegate that would decide a round by half leaves a *claim* with half of its own *panel* of relays and most of the other half's, and then asks again. It stops (`ErrReplaced`) if it finds a rival's.
- The second answers count only from lives that the other half had *vouched* for before it could have claimed. Its own site's will do, or those of a site of the other half. If there are too few, the job is lost.
- A panel is the relays that have answered lately, and the other members are told of it. So a relay that has been down for a few seconds is not waited for.
- Every seated delegate keeps a *mark* at its own relays. A founder that may be taking a live process's place first puts its own at most of them, and a sole member asks half of them before each commit.
- No site votes until some relay keeps its mark. So a survivor that would [go on without most of the members](lost-though-nobody-could-go-on.md) first asks *all* its relays, in vouched lives; without that, an old process took the job back to its own state.
- A delegate that may have been replaced writes its mark only where there is no other's, since rounds begin again at a relay that has restarted.

To have the *successor* recorded, as was first planned, would lose the job whenever the survivor's own relays restarted, and cannot work where the successor joins no job.
With all listed relays in place of a panel, one seed in a hundred waited for a relay that had died earlier.
An independent check broke the first version in seven ways, all mended: a rival's claim was overlooked at a relay that the host's file did not list yet; a mended host founded a job over its paused spare; a panel grew by lives that nobody could vouch for;
half of six never asked the other half's relays; a host waited for ever for relays that had been removed; and two kinds of dead mark stopped a sole member.
On real processes (`old_sole`), an old process that woke took its successor's answers, which then committed nothing: relays now give them to every process of that host.
To mend one of those a sole member at first raised its mark above any that was over, and so above a successor's. It now never does, and a new mark's round starts from the clock. [Relays that forget a successor](relays-forget-a-successor.md) and [three needless losses](half-is-lost-needlessly.md) were mended later.
What is assumed is that a relay which has been taken out of the cluster file has stopped.

**Cost.** A new frame, and about 12 more bytes in a notice. A first host asks its site's relays once a second, and the other members' for about eight answers a second from each site.
One of two goes on two round trips after the other's restart, where it took 3 s beside idle hosts, and a spare counts after 3 s, not 13. A sole member's commit takes one more round trip on the LAN.
It is less available: with too few relays, half of the members, a sole one or a founder [waits, and says for which](spare-waits-for-most-relays.md); and a job of two is lost if one restarts while relays restart at both sites. [Neither can be avoided](../limits.md#beyond-any-fix).

**Test.** `TestAHostThatCannotHearItsSpareNeverDecidesAlone`, `TestAnOldProcessWhoseSuccessorIsAwayNeverDecidesAlone`, `TestASoleMemberThatWasReplacedCommitsNothing`, all of `stage/onerun_quorums_test.go`; `model/fence.pml`, which has no clocks and no assumption about who has stopped.
