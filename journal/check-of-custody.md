# An independent check of custody

A model that wrote none of [the rebuilt elastic core](custody.md) read it at 56eaa723 against promises 2 and 5, and ran it in virtual time.
It found no second history, no wrong state, no step number used twice, and no job lost to one fault. It changed no product code.

## Found

| Loss | Faults | At bfd7c2bb |
| --- | --- | --- |
| [The only holder of a part is silent for over 30 s](bugs/paused-holder-is-given-up.md) | a restart and a pause | lost if the pause came first, and waited if both came together |
| [A sole member, if every relay loses its disk](bugs/sole-member-loses-every-disk.md) | two disks | lost too |

## Tried

| What | Runs | Failed | Lost, with a cause |
| --- | --- | --- | --- |
| `TestOneFaultSeeds`, new: 28 pairs of a fault and a role, for up to 36 s | 1,232 | 0 | 0 |
| `TestHeirSeeds`, new: up to three such faults as heirs set to work | 545 | 0 | 15 |
| `TestDrawnRacesOfHeirsHaveOneWinner`, new: three heirs, with questions lost or held up | 100 | 0 | 0 |
| The same, with the wait for a seated first host taken out | 150 | 0 | 0 |
| `TestElasticSeeds` from 100000 | 1,350 | 1, the second loss above | 66 |
| `TestKeptPlaceSeeds` from 100000 | 750 | 0 | 26 |
| `TestAwaySeeds`, `TestSilenceSeeds` and `TestReserveSeeds` from 100000 | 300, 150 and 100 | 0 | 0 |
| `TestRevivalSeeds` from 1000, and from 100000 | 500 and 100 | 0 | 74 and 12 |

The race's judge fails in 10 of 24 races once an heir needs no majority, fences no rival, ends no run and waits for no seated host. With that wait left in, it hid the rest.
The casualty and grace families got no new seeds. No script was written against the tally of notices, which was only read.

A first form of `TestHeirSeeds` often mended the job instead of orphaning it, and failed 3 of 600 seeds with a loss that the judge could not explain.
One was the first loss above. In the other two, two of three relays lost their disks while hosts were down, which promise 2 allows; why the judge did not see that was not traced. The family now draws one such disk at most.

## The changed fault tests

The tests of heirs from before 97f126bf were run on the new code. Four fail, as they stall the heir at its store and expect the old run to have ended, so those changes were needed. None that replaced them accepts a worse outcome.
`TestAnHeirThatLosesAHostAfterEndingTheRunTriesAgain` still passed, but no longer did what its name says. The move left no test of an heir that loses a host, or is cut off, as it stores its view:
`TestAJobOutlivesAnHeirsTroubleAsItStoresItsView` now has that, and passes. b6520be4 only turns off the new default in a test of exclusion, and was read, not run.

## What the author left

- **`TestRevivalSeeds` 1253** passes at 56eaa723, where its faults are drawn otherwise. Its failure did not come again in 600 seeds, and stays untraced.
- **A finished run waits no longer than it did.** With real processes, one run each, the loop ended 30.1 s after its last iteration if a site was cut off two iterations earlier, with `keep_place` or without. It took 5.0 and 5.1 s if the cut came after the last.
  The slow tests of `test_elastic_ends.py` set `_LINGER` to 0, which no longer shortens that wait, since the site is owed results.
- **More jobs are said to be lost, but no more seem to end.** On new seeds the rise is still there: 54 against 67 of 1,350, and 28 against 36 of 700, at 9915f0c4 and 56eaa723. Only 22 of the first seeds lose the job at both, since any change redraws their faults.
  But `Lost` counts only jobs of which some host is told. Of the first 812 seeds to end, 64 had to found the job anew before (40 told, 24 not), and 61 after (43 and 18). That sample is small, and no single seed was traced to the new code.
