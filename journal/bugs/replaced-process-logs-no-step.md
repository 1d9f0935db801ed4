# A process that had been replaced left its last steps out of the step log

- **Found by:** an independent check of the core, on real processes.
- **Showed as:** A process woke from a pause after another had taken its place. It was told that a step had aborted, and its step log had no line for that. No drop was counted.
- **Cause:** The log was closed as soon as the endpoint stopped. A step goes on record when its caller is told the outcome, or closes the job, and either can come later. Those lines went into a queue that nobody read.
- **Fix:** Only `Close` or `Shutdown` closes the log, after the jobs.
- **Test:** `TestAReplacedProcessLogsItsLastStep`, in `internal/run/apitest`, whose last step is recorded when its job closes.
