# `braid status` succeeded while a run waited for an agent that had stopped

**Showed.** `status_blind_to_paused_run`: a daemon agent gets SIGTERM and is not started again. Every rank waits, and nothing says so.

**Found by** an independent tester of the operator's tools.

**Cause.** The job waits in a roll call, which is a step with no operation that is not yet sealed. Such a step was taken to be waiting for its caller.

**Fix.** A fixed job's open step is also a stall while one of its hosts cannot be heard.

**Cost.** That is now reported even if the callers are still computing.

**Test.** `TestAnOpenStepWithNothingUnderWayIsAStallOnlyIfAHostIsMissing` in `internal/host/endpoint`.
