# A torchft quorum that failed to meet left threads and open files

**Found by** an independent check of the clients.

**Showed.** Each such quorum left two threads and four descriptors, for as long as the replica ran.

**Cause.** A group closes its mailbox and its job, and no group had been made. Other callers exit after such an error, but torchft goes on to the next quorum.

**Fix.** The mailbox is closed if the ranks cannot swap their cards, or the quorum's group cannot be made. A job that has been joined is closed if the site's ranks then fail to connect.

**Test.** `test_a_quorum_that_fails_to_meet_leaves_no_thread_or_file`, for each of the three stages.
