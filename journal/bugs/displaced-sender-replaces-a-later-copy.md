# A displaced sender came back and replaced a later copy

This fix has been [replaced](unanswered-copy-begins-anew.md).

- **Found by:** reading, in an independent check of the operator's tools.
- **How it showed:** A sender was cut off, and another's copy to that name succeeded. The first then dialled again, and replaced it.
- **Cause:** A new stream looked like a new copy.
- **Fix:** A receiver remembers its last 4,096 copies, and refuses one that another has overtaken. It forgets them at a restart, which took [another fix](restart-forgets-a-later-copy.md).
- **A first fix fell short,** as another independent check showed. It compared only destinations, so a paused copy of `latest/weights.pt` still replaced part of a later copy of `latest`. And a later copy that failed barred the earlier too. Files are now compared, once the later has succeeded.
- **Test:** `TestADisplacedSenderDoesNotReplaceTheLaterCopy`.
