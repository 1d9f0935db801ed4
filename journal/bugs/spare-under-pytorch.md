# Under PyTorch a spare could not join as documented

**Showed.** `spare_under_pytorch`: it failed unless the script also wrote out every site's hosts.

**Found by** the independent checks before this round.

**Cause.** `Elastic` took every site's hosts from where its own ranks were.

**Fix.** It first gives each spare the number of the host that it stands in for.

**Cost.** None.

**Test.** `test_a_spare_needs_no_list_of_hosts` in `python/tests/test_elastic_ends.py`.
