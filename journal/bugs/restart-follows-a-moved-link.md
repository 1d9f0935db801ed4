# After its receiver's restart, a copy followed a link that had moved

- **Found by:** an independent check of the fixes to copies.
- **How it showed:** `current` was pointed from `run7` to `run8` during a copy, and the receiver restarted. The copy replaced `run8`'s checkpoint, and succeeded.
- **Cause:** Each stream resolved the destination anew.
- **Fix:** The receiver reports the identity of the folder, and the sender gives it back. In another folder the copy fails, unless the destination is free there: a receiver may rightly come back with a new disk. A sender of 0.2.0 gives nothing back.
- **Test:** `TestACopyDoesNotFollowALinkThatMovedWhileItsReceiverRestarted`.
