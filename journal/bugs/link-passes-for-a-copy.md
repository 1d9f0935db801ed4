# A link to the source passed for a copy

- **Found by:** an independent check of the operator's tools.
- **How it showed:** On a shared file system, a copy of `step-9.pt` onto a link to it succeeded and left the link, which dangled once the source was deleted.
- **Cause:** The receiver followed links to see whether the destination was the source itself. A hard link passed too.
- **Fix:** The manifest has `place`, a hash of the source's own directory entry. A destination is left alone only if it is that entry, or the only name of those files. Older nodes ignore the field.
- **Test:** `TestALinkToTheSourceIsReplaced`.
