# Upgrading a site's only relay always excluded it from an elastic job

**Showed.** `only_relay_upgrade`: each SIGTERM and immediate restart gives that site `ExcludedError`, though the steps for an upgrade said that no step fails.

**Found by** an independent tester of the operator's tools.

**Cause.** The relay ended its lanes and then waited 1.5 s for others to take over. That alone is an elastic job's patience.

**Fix.** A site's only relay exits at once. The site is still silent until the next has paired, so it is left out if that takes longer than `Patience`; the steps now say so.

**Cost.** None.

**Test.** `TestASitesOnlyRelayDoesNotWaitForOthersToTakeOver` in `internal/run/node`.
