# A site passed on the end of a job with an old record

**Showed.** An independent trial (`late_pair`): two sites were cut off together while the others finished. One then got `JobEndedError`, and the other, two times in five, was told that the job was lost.

**Found by** an independent trial of elastic training.

**Cause.** A delegate that stops on hearing of a record does no more work, so its notice kept the record before, with the failure added. A site that was still in that round took it for that round's loss, and never learnt of a later commit either.

**Fix.** The notice has the record that the delegate stopped at.

**Cost.** None.

**Test.** `TestTheEndOfAJobIsPassedOnWithItsLastRecord`, `TestSitesThatWereCutOffTogetherAreToldThatTheJobIsFinished`.
