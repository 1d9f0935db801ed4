# Publishing replaced a node file that had been edited on its machine

**Showed.** By hand: `braid export ... | tar x` replaced a `node.yaml` whose heading said "Yours to edit". Its `forward`, `admin` and `socket` were gone at the next restart.

**Found by** the independent checks before this round.

**Cause.** There are two copies, and either could be edited.

**Fix.** At first only the heading changed, which an independent check rightly did not count. The copy that is sent now begins with a checksum, and a node refuses to start from one that has
been edited. So no setting can be in force and later vanish. The error gives both ways out: edit the original, or give the file another name, which no export touches.

An archive cannot leave a file alone, and `tar --keep-newer-files` would let a wrong clock hold back `revoked.pem`. Sending no `node.yaml` would break every `--config relay-*/node.yaml`.

**Cost.** An edit of the sent copy is refused. One that no node has started from is still replaced.

**Test.** `TestNoNodeStartsFromAnEditThatTheNextExportWouldUndo` in `internal/sys/config`.
