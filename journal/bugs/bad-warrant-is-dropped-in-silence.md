# A host dropped an answer with a bad warrant in silence

**Found by** reading [how answers are checked](relay-hides-a-run.md).

**How it showed.** A relay that made up a view, a fence or an end passed for silent. A job could wait for it while it was up, and nothing said why.

**Cause.** Such an answer had the same error as one with a bad tag, which is ordinary after a restart.

**Fix.** The tag is checked first, and proves who answered. A bad warrant then raises the diagnosis `unwarranted`, which names that relay in the host's log and in `braid status`.

**Test.** `TestAHostNamesARelayWhoseAnswersLackAWarrant`.
