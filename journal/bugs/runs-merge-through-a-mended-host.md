# Two runs of one name merge through a host that a spare stands in for

**Showed.** An independent check, after [the case of an old spare](runs-merge-through-a-spare.md) was mended. A run stays on its spare, and the mended host is given to a second run of the same name. The second run's other sites join the first. Where a seat is free they take it, and their inputs are summed into the wrong model, with no error.

**Cause.** Both runs list that host first at its site. That is just what a site of the first run would do that comes back on other machines.

**Open.** Nothing was tried. A run would need an identity beyond its name and its hosts. Until then, give runs different names.

**Test.** `TestARunOnAHostThatASpareStandsInForIsAnotherJob`.
