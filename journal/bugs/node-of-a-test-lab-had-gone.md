# A node of a test's lab had gone, once

**Found by** a whole run of the tests on 26ddfa62, beside independent checks that killed processes of their own. Every test of `test_elastic_values.py` passed, and its lab's last look then said "a node has died".

**Cause.** Not known. The lab's logs were not kept. A lab ends when a node crashes, and this one still answered. So the node had exited with 0, as after SIGTERM, or had crashed in the last moment.

**Tried.** It did not come again in six runs of that file, 600 runs of three of its scripts, and 75 of the last that uses the lab, all under load.

**Guess,** unconfirmed. Process ids wrap at 32,768, so a signal that was meant for another program's ended process may have reached it.

**Open.** No test was changed.
