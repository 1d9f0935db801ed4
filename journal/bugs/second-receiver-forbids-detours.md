# A second receiver barred every detour

**Showed.** Over slow direct links, a copy to two sites took 37 s, and a copy to each in turn 6.5 s in all.

**Found by** an independent check of copies.

**Cause.** Pieces for several sites went direct, to spare the other receivers' links. That also spared those of sites that received nothing.

**Fix.** The sender of a piece names the sites to avoid, and the transport may take a detour through any other. In the simulator, 92 s became 9.6 s.

**Tried.** A wider window at the receivers as well gained nothing: 9.9 s, and more bytes.

**Cost.** A detour takes two links. With equal links and one idle site, links carried 2.4 copies for two receivers, not 2.0. Nothing changes when every site receives.

**Test.** `TestAnObjectTakesDetoursThroughSitesThatDoNotReceiveIt`.
