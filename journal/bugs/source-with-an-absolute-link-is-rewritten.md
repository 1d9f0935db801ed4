# A source that held an absolute link was rewritten

- **Found by:** an independent check of the fixes to copies.
- **How it showed:** A host that shared the sender's disk replaced every file of the source, and other hosts' copies failed.
- **Cause:** It followed no link out of the offered folder, and so did not know the source.
- **Fix:** Where the destination is the source's own directory entry, it follows any link, only to compare and hash. A link that the agent's mounts cannot follow is still replaced.
- **Test:** `TestASourceWithAnAbsoluteLinkIsLeftAsItIs`.
