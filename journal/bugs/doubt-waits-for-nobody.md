# A doubt that had no site said "waiting for :"

**Found by** a check of operating, while an agent was restarted.

**Cause.** The error's text took a site for granted, and an agent's roll call names none.

**Fix.** It names one only if there is one.

**Test.** `TestADoubtNamesASiteOnlyIfItHasOne`.
