# The README's script hung on hosts of unequal size

**Showed.** It was suspected, and the test below showed it.

**Found by** the independent checks before this round, as a suspicion.

**Cause.** Each rank took the mesh's shape from its own host, so ranks made different groups.

**Fix.** The script shards over the greatest number that divides every host's. A group that is not complete after 15 s says what it is waiting for. It cannot fail sooner, since
PyTorch does not tell a backend of the groups that a rank is not in.

**Cost.** Three lines.

**Test.** `test_the_readme_trains_on_hosts_of_unequal_size`.
