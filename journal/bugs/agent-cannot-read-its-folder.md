# The steps for systemd left the agent unable to read its folder

**Showed.** By reading: deploy/README.md made `/etc/braid/agent` private to the user `braid`, and then said to run the agent as the user that trains.

**Found by** reading; whose, was not recorded.

**Cause.** The two steps were written apart.

**Fix.** It now says to install that folder for the user that trains, and the agent's error for a key that it cannot read says so too.

**Cost.** None.

**Test.** None: only a document was wrong, and no test runs systemd.
