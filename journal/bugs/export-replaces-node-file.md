# Publishing replaced a node file that had been edited on its machine

**Showed.** By hand: `braid export ... | tar x` replaced a `node.yaml` whose heading said "Yours to edit".

**Cause.** There are two copies, and the heading did not say which is the one to edit.

**Fix.** The heading and docs/configuration.md now say: the one in the directory that `braid init` wrote, which nothing rewrites and `braid export`
sends. A copy that is edited elsewhere is still replaced. An archive cannot leave a file alone, and `tar --keep-newer-files` would let a wrong clock
hold back `revoked.pem`.

**Cost.** None.

**Test.** None: no behaviour changed.
