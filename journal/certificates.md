# Certificates: renewing and revoking with no service to depend on

**Problem.** Nodes must renew without dropping traffic and shut out a stolen key, and nothing may
depend on the controller. These choices were reasoned, not measured; no alternative was built.

- **Revocation is a signed file in each folder**, not a query or a message from the controller,
  either of which would make a handshake depend on something that may be down. The price: the
  operator must copy it to every node. It is numbered, so a stale copy cannot undo it in a running
  node, and it never expires, so a forgotten chore cannot stop a cluster.
- **Renewal keeps the key.** One file changes, so a watcher never pairs a certificate with the wrong
  key. It follows that a node has several valid certificates, and revoking only the newest would
  leave a thief the older ones. So the authority records all that it issues, and revokes them all.
- **An established connection is checked for revocation but not expiry.** It keeps the certificate
  it began with, so checking expiry would drop a node that had renewed in good time.
- **Files are polled by content**, once a second, because notification misses network disks and
  the links that Kubernetes swaps.

`braid init` for 1,001 nodes took 0.45 s (one run, on a busy machine), so it stays sequential.

**A bug that a test found.** `braid init` refused to move the controller to another site only after
it had rewritten the authority's copy of the cluster file, which the next `braid cert revoke` would
have sent to every node. It now refuses before writing anything.
