# A delayed relay blamed a healthy host

**Showed.** `TestASickRelayIsNamed` failed in 2 runs of 42 on a busy machine. A second after a relay's packets were delayed by 300 ms, the page said that a host's network was slow.

**Cause.** A relay blames a host for a choked connection only while its own network is clear, and it learnt otherwise only from a late answer.
In the runs that we traced, it counted up to 0.4 s against a host before one came, and 0.6 s is a verdict. We did not trace a run that failed.

**Fix.** It counts nothing while a question has gone 0.1 s without any answer.

**Test.** `TestAnExaminerDoubtsItsOwnNetworkBeforeALateAnswerComes`.
