# A site that has caught up waits if the last member closes and ends during a cut

- **Found by:** an independent check of [the fix for a short outage](short-outage-loses-a-caught-up-site.md), which brought it in.
- **Showed as:** Site b had caught up and had no seat. During a cut of 4 s the last member closed the job and exited. b's `Begin` still blocked 150 s later, three times of three, and also where b had lost its state. Starting the member again ended the wait, and the job went on.
- **Cause,** by reading: A leaving first host now abdicates, where it stored a view with no seats at the relays. Only its own notices say so. `post.outlived` does not count what the relays saw end, so b never takes the member for gone.
- **Fix:** A site with no seat that hears no member asks their relays, and takes the members for gone if those have seen them all end (`watchMembers`). The revival's fence and notes still decide whether it may go on.
- **Test:** `TestASiteThatHasCaughtUpGoesOnThoughTheLastMemberClosedAndEndedInACut`.
