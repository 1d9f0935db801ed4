# A test read the live page before the news had reached it

**Showed.** `TestAJobIsShownWithWhatItWaitsForAndItsNameStaysText` failed once: the page had the steps, and no row for the job.

**Found by** a whole run of the tests.

**Cause.** By reading: the test waited until `status` at one site had the new reporter's word, and then looked once at the controller's page, at another site.

**Fix.** It also waits for the controller to have that word. Its assertions are the same.

**Cost.** None.

**Test.** That one.
