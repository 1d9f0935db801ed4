# A fixed job's deadline blamed a site that was only waiting

**Showed.** `late_names_innocent`: one site calls `Begin` and computes too long, while the others wait in `Commit`. Half of the aborts named another site as late.

**Found by** an independent tester of the core.

**Cause.** Nobody can vote without the slow site's data, so all had "begun and not finished", and the tie went by position.

**Fix.** A host tells its site's first host when its caller has sealed the step, or is in `Op.Wait`. Such a site is blamed after one whose caller is not waiting. Other sites hear of it only with a ballot, or once the step has taken long.

**Cost.** One more message within a site for each seal and each wait, and in a long step one between sites. A caller that waits on `Op.Done` still counts as computing.

**Test.** `TestADeadlineNamesTheSiteThatHasBegunAndComputesTooLong`.
