# Two judges could not see a stale input

**Showed.** `chaos_judge_takes_a_dead_hosts_input` and `simulator_misses_a_stale_input`. The product was right. The simulator had also been taught to accept a replaced host that took its seat back.

**Found by** the independent checks before this round.

**Cause.** Chaos took a host's second input to a step only after a recorded exclusion, which a killed host never writes. The simulator gave each try at a step the same inputs, and killed replaced hosts before it demanded progress.

**Fix.** Chaos takes the last entry before the outcome. Each try in the simulator has its own inputs. A replaced host lives on there, its faults excuse nothing, and it must be told.

**Cost.** None.

**Test.** `TestAnExcludedInputCountsOnlyIfItIsGivenAgain`; the planted `stale-input`, with `TestASiteThatIsAdmittedAgainGivesItsNewInput`.
