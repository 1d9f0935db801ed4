# Two runs of one name merged through a host that a spare stands in for

**Showed.** An independent check, after [the case of an old spare](runs-merge-through-a-spare.md) was mended. A run stays on its spare, and the mended host is given to a second run of the same name. The second run's other sites join the first. Where a seat is free they take it, and their inputs are summed into the wrong model, with no error.

**Found by** an independent check.

**Cause.** Both runs list that host first at its site. That is just what a site of the first run would do that comes back on other machines.

**Fix.** Two lists are of one job only if they have the same first host at *every* site that both have. One shared host was enough. [What is left](../limits.md#beyond-any-fix) is a run whose list is just what a new site of the first would give.

**Cost.** A site that comes back on other machines must keep its `Hosts` and name them in `Spares`, which is the only way that was ever offered. Otherwise its `Join` waits, and says so.

**Test.** `TestARunOnAHostThatASpareStandsInForIsAnotherJob`, `TestARunThatListsAnotherHostAtOneSiteIsAnotherJob`.
