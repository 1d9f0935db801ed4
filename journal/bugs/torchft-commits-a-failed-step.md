# torchft committed a step whose calls had failed

**Found by** an independent check of the Python client.

**Showed.** After an outage past the timeout, each replica applied its own gradient. It took a script that called `errored()` itself, or made later calls on the group, or a hook that gathered.

**Cause.** `errored()` gave an error once, for all-reduces only, and looked only at the last step.

**Fix.** Once a step of a quorum has failed, every later one fails alike, until the next quorum. `errored()` waits for the last call of any kind, and clears nothing.

**Tried.** To keep the first error and let later calls run hung the drawn test. A replica that had heard of the failure made its next call, and one that had not skipped it.

**Cost.** A script cannot repeat a failed call on the group before torchft's next quorum. After `abort()`, `errored()` returns an error until then.

**Test.** `test_any_failed_call_fails_the_step_whatever_follows_it`.
