# After a site was removed, an agent whose forward rule named it could not start again

**Showed.** `removed_site_rule`: `braid init`, the reload and `braid status` all accept the removal. At the next upgrade the agent hands its ranks over, its successor exits, and the run times out.

**Found by** an independent tester of the operator's tools.

**Cause.** A node file was checked against the cluster only when its node started.

**Fix.** `braid init` refuses a cluster file under which some host's forward rule would be wrong, and names the rule.

**Cost.** None. It sees only the node files in its directory, which are the ones that an export sends.

**Test.** `TestInitRefusesToRemoveAHostThatAForwardRuleNames` in `internal/sys/config`.
