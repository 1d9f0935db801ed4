# The order of copies depended on the receiver's user and offers

- **Found by:** an independent check of [the order of copies](unanswered-copy-begins-anew.md).
- **How it showed:** An earlier copy replaced a later one after the receiver restarted as another user, or without an outer offer. After `chown -R` every replacement was refused. So was every copy to an inner offer below a folder of mode 711.
- **Cause:** Histories were in the outermost offer, and only their own user looked for them or could read them.
- **Fix:** A receiver writes within the copy's own offer, in the first `.braid-order-N` that it may, and reads all of them in every folder above or in the destination. A first attempt read only those above, and missed an inner offer's. Any user may read them; one that cannot be read counts as damaged.
  A history beside each destination was considered. It would leave a lasting entry in every folder that scripts list for checkpoints.
- **Cost:** One look in each folder above the offered one. Whoever can enter that can read the destinations' names.
- **Tests:** `TestTheOrderOutlastsChangesAtTheReceiver`, `TestAnyUserMayReadAHistory`. The folder of mode 711 was tried only on real processes.
