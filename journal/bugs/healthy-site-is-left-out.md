# An elastic job left out a healthy site behind a slow link

**Showed.** About one simulated run in 10,000 left out a site with no fault. Each had a patience of 600 ms, and a link that loss or a tenant had slowed. Five sites, of which one reaches the rest through one link of 70 kB/s, show it at once.

**Found by** the simulator, in `TestElasticSeeds` 8503 and 7006673.

**Cause.** On a slow path the transport sends only a job's latest news, up to 400 ms apart for each link. It did not know the job's patience. Over two links that is the 800 ms by which the news in seed 8503 was old.

**Fix.** The gap is at most a third of the patience.

**Cost.** More of a slow path goes to an elastic job's news: at the default patience, one every 500 ms where it could be one a second.

**Open.** On slower links Braid's own messages still crowd the news out: at 12 kB/s with the default patience, and in some runs at 40 kB/s with 600 ms. At 12 kB/s the site offered 16 kB/s of control frames, and its relay dropped over half.
A quarter of those bytes were the job's news, a quarter scouts, and a fifth questions and answers. Counting any packet as a sign of life would not do, since in the traced silence none came. A site that is left out catches up, and no answer is wrong.

One of 4,000 new seeds, `TestElasticSeeds` 202724 on f1d33cb1, also left a site out with no cause after the fix, and still fails. No link is slow there.
The site's only relay loses power at 4.6 s, while one host is paused until 5.6 s. A host looks for a relay's silence only every 4 s, so it can take 8 s to notice. The other two dial again at 12.0 s.
That one has not by 13.3 s, when the site is left out. The judge excuses 8 s from the relay's return, and does not allow for the pause.

**Test.** `TestASiteBehindASlowLinkIsNotTakenForSilent`. `TestASiteBehindAVerySlowLinkIsNotTakenForSilent` is expected to fail.
