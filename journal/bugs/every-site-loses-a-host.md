# An elastic job is lost when every site loses a host at once

**Showed** by reading the promises. If the sites lose different hosts, each part of the state still lives at some site. All get `ErrJobLost` even so, and go back to their checkpoint.

**Cause.** A site is a member only while all its hosts hold the state, and only members serve it. With no member left, nobody does.

**Open.** Nothing was tried yet. Hosts of former members would have to serve their parts, as of one commit, and a caller shares its state only when asked after a step.

**Test.** Simulator, `TestAnElasticJobOutlivesTheLossOfAnotherHostAtEverySite`.
