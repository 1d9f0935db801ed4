# A choked lane's pings were suspected of running up a debt

**Showed.** It did not show, before this round's changes or after.

**Found by** the independent checks before this round, as a suspicion.

**Cause.** Below 12 kB/s the pings do outrun the pace. But every probe clears the debt, and a link that slow is probed within seconds once it has work.

**Fix.** None is needed.

**Cost.** None.

**Test.** `TestAChokedLaneRunsUpNoDebt`, which never failed.
