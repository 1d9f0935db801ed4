# A pause passed for a leap of the clock, and the successor was stopped

**Showed.** A host was frozen for 12.5 s, and a successor started meanwhile. When the old process woke, its peers told the successor to stop. No step was wrong.

**Found by** `TestLaunchSeeds` 44, on 95cfc8e6 with protocol 4 and a hello two bytes shorter.

**Cause.** A process tells a pause from a leap by the site's clock, which runs on through a pause. The site's relay had restarted, and its new clock was 12.6 s behind the old.
So the site's clock seemed to have stood still, and the old process took 12.5 s off its age. Any new lead whose clock was behind by less than the pause took that much off.

**Fix.** Only one life of one lead is compared with itself. Time that was missed across a change of lead counts as a pause.

**Cost.** A true leap within a second of such a change now counts as a pause too, even where the two leads' clocks agree. That window is a second, and the other was the whole pause.

**Wrong guess.** That it would do to require, across leads, a gain of just the time missed. In this seed the two were within 0.13 s.

**Test.** `TestTheSitesClockTellsALeapFromAPause`.
