# A relay's key can split a step's outcome

**Found by** a reading of the threat model.

**How it showed.** A site votes and is cut off, and the others abort. Its relay shows it a will that says that the step committed, and it commits.

**Cause.** A will's seal is a hash with no key, of an id that relays know. It catches damage, and no lie. Stored views are unsigned too.

**Fix.** None yet, and none has been tried. Hosts would have to sign wills and views, and stored ones without a signature would still have to open.

**Test.** `TestARelayThatForgesAWillCannotSplitAnOutcome`, which is expected to fail.
