# A cluster file that was cut short was put in force

**Showed.** `half_a_cluster_file`: half of all prefixes of a published file were valid, and a node that read one dropped the other sites.

**Found by** the independent checks before this round.

**Cause.** Nothing showed that a copy was whole.

**Fix.** `revision` is always written last, and a node refuses a copy without it, at its start and while it runs.

**Cost.** A node no longer starts from a file that `braid init` did not write.

**Test.** `TestAClusterFileThatIsCutShortIsRefused` and `TestWatchIgnoresAClusterFileThatIsCutShort` try every prefix.
