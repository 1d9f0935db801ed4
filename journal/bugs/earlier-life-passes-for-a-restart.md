# A relay's restart, long past, lost an elastic job

- **Found by:** an independent check.
- **How it showed:** A site's only relay restarted, and the job committed for 40 s. Then most first hosts restarted amid a step for which the survivor had voted. It was told that the job was lost.
- **Cause:** A reader of notes took a voter to have restarted if it had heard any other life of that relay in the view. With one relay at each site it had asked the *earlier* life for second notes. So it never asked the listed one.
- **Fix:** Another life counts only if it answers after the reading has asked.
- **Cost and limits:** A voter that has restarted takes one round trip to show it, and is waited for if it is silent.
- **Test:** `TestASurvivorThatHasVotedReadsTheNotesOfARelayThatRestartedLongAgo`.
