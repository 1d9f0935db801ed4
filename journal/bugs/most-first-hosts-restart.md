# A job was lost if most first hosts restarted while all the rest had voted

**Showed.** The survivors got `ErrJobLost`, though they held the state.

**Found by** reading the limits.

**Cause.** Only those that restarted knew whether anyone had been told of a commit.

**Fix.** A first host that finds a commit chosen acts on it only once a voter of its site has a note of the count (`commit/notes.go`). Survivors seal the notes at every voter of the missing sites, and read them.
One note of the commit settles the step as committed. None, in the lives that the panel lists, shows that nobody was told and that nobody can be, so the step is abandoned. Either goes through the panel's decree.

**Cost.** One more round trip to the site's relays in each commit, with no disk. A field in the question, the answer and the view. If every voter restarts between the votes and the commit while a host is down,
a fixed job's commit [waits for its `Patience`](unnoted-commit-waits-for-a-dead-host.md).

**Tried.** Syncing the note, on paper: one old disk would then say that a committed step had not, and a full disk must not stop steps. Having each first host leave an empty note as a view begins, to tell it from one of the last release:
four of some thousands of drawn runs lost the job, since that host died first. The view now says which release its first hosts have.
The first form also hung a fixed job whose relays and one host had restarted, as its panel could not move to take the note. The commit now goes into the next view.
Doing that for a host that was only silent lost a job whose hosts all lived, when the relays' disks were empty too.
Relays at first kept notes in their cache of runs, and so denied one after thousands of other runs had been asked about (`TestARelayNeverDeniesANoteThatItHasTaken`).

**A silent voter** was given up after 30 s, and the job with it. It is now waited for, and named, until it answers, restarts or leaves the cluster file (`TestASurvivorWaitsForASilentRelayThatMayHaveANote`).
So a relay that is dead for good costs a wait where it used to bring `ErrJobLost`.

**Open.** If a voter of those sites restarts along with them, it may have had the only note, and the job is lost as before. A note at other sites' relays would add a wide-area round trip to every step.
Notes on disk were weighed again, and not built. To bear one old disk, two must have each note before anyone is told. A site of two relays would then stop for a move of its panel, two seconds, whenever one died, and a site of one would gain nothing.
A relay cannot record that its disk has hung, so the panel would also have to say which sites save their notes, and move whenever that changed. Each step would wait for a sync.

A commit on several sites has since come to [need two notes](relay-denies-its-note.md).

**Test.** `TestASurvivorThatHasVotedOutlivesTheRestartOfMostFirstHosts`, `commit/notes_test.go` and `TestASurvivorThatHasVotedLearnsTheOutcomeFromTheRelays`. The judges of `TestRandomFaults` and of the simulator
excuse such a loss only if a relay has restarted. `TestASurvivorThatHasVotedOutlivesTheRestartOfMostSites` is expected to fail.
