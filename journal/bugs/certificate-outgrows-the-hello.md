# A host whose key was replaced a hundred times could meet no other

**Showed.** After 110 rounds of `cert revoke` and `cert issue` its job never started, and nothing said why.

**Found by** an independent check of the operator's tools.

**Cause.** A certificate names every earlier ban on its node, and a hello took certificates of up to 4,096 bytes.

**Fix.** A hello takes 32 KiB, and `cert issue` refuses past 400 bans, so whatever is issued fits, and [three fit a frame](relay-hides-a-run.md). Naming only the newest bans was rejected: nodes keep every list that they have seen, and lists that fork in a restore have no order.

**Cost.** None.

**Test.** `TestEveryCertificateThatIsIssuedFitsAHello`.
