# `state: ~/x` made a folder named `~`

**Found by** an independent check of the operator's tools.

**How it showed.** The relay kept its state beside its node file, in silence.

**Cause.** The path was taken as relative.

**Fix.** A `state` that begins with `~` or `$` is refused, unless that folder is there already.

**Cost.** None.

**Test.** `TestAStateThatOnlyAShellWouldExpandIsRefusedUnlessItIsInUse`.

**Set aside.** Expanding it: relays that have such a folder would have started empty.
