# A copy that its sender had given up could still replace files

**Showed.** It was a lead: after a slow sync, an abandoned copy might replace a file that a later copy had confirmed. A test showed the commit going on unheard.

**Found by** an independent check of copies.

**Cause.** Nothing looked at the sender between the last piece and the rename.

**Fix.** Once it has verified the copy, the receiver asks the origin, and renames only on its answer. Copies to one name, or to names within each other, then take turns in order.

**Cost.** One round trip for each copy.

**Test.** `TestACopyThatItsSenderNoLongerHearsReplacesNothing`.
