# After a new authority, relays showed runs that nobody believed

**Found by** an independent check of [warrants](relay-hides-a-run.md), on real processes. No release had it.

**How it showed.** After the manual's steps for a new authority, a job that had crashed could not be launched again. And if any job had ever run, a relay with a new disk never caught up.

**Cause.** Warrants are checked against the present authority. Relays went on showing those of the old one, so founders dropped each whole answer as forged, and a pull stopped at the first such run.

**Fix.** A relay shows no warrant that its own authority does not bear out. Once in each life it checks the certificates on its disk, and *shelves* the runs that name another authority's (`panel/shelf.go`).
They are in no answer and no page, and are left out of the sum of ends, so that an old disk and a new one agree. A write to one is refused, so an ended one cannot be stored anew.
Nothing on the disk changes: under their own authority the runs are as they were, votes and all. Hosts and pulls check all that they did, and no message decides what is shelved, so a liar gains nothing.

**Cost.** One verification for each stored certificate when a relay starts. If any is another authority's, it reads its runs once more then, and reads past the shelved ones in each pull; this was not measured on a large file.
Shelved runs count toward the 1 GiB. No message or format changes.

**Not taken.**

- To believe earlier authorities for warrants. Their keys may have leaked, and a relay could then end any run.
- To delete the runs, or set the file aside. One start with the wrong folder would lose them, and the file also has wills, and runs that need no warrant.
- To have hosts and pulls skip what they do not believe. A new disk's sum of ends would never match the others'.

**Left.** A launch under one authority ends no run of another, so the old agents and relays must be stopped, as the manual says.
A host still drops an answer with a bad warrant without a diagnosis. A relay of 0.2.0 shelves nothing, so a pull from one that has such runs stops at them, as an empty disk's does.

**Test.** `TestRunsOfAnotherAuthorityAreNeitherShownNorChanged` and `TestRelaysCatchUpAndAgreeOnEndsThroughDrawnAuthorities`.
