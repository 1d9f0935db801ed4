# A revoked key got back in

**Showed.** `old_folder_admits_the_revoked`: a relay that was down while a key was revoked let it in for good, and nothing said so.
`restored_authority_unrevokes`: after `ca/` was restored, the next revocation took the earlier ones back at every running node. `revoked_connections`:
a waiting offer, and a TCP lane's connections at the dialling end, outlived their key. It was also suspected, and is so, that a restored authority
could not revoke a certificate that was issued after its backup.

**Found by** the independent checks before this round, and an independent attempt to break the fix.

**Cause.** A node knew only its own file, and took any list whose number was not lower. The store believed `ca/` over the folders beside it. Each user
of a connection had to remember to guard it.

**Fix.** What a node refuses is the union of every signed list that it has seen, so it only grows.

Every handshake compares digests of that, and exchanges the lists if they differ. Each node also makes a handshake with one of its site's relays every
5 s, and a relay tells each far site when it has news. A relay that starts asks its siblings and each far site before it admits anyone. One that can
reach no better-informed peer has only its own file: nothing else could know.

Every connection is guarded from its handshake, in one place, and ends as soon as the list grows.

The store merges the lists, certificates and cluster files of the nodes' folders into its own. A serial number begins with a hash of the key, so one
entry revokes every certificate of that key.

An independent check let a key in through two relays that came back together, each taking the other's word. A hello now says whether its relay is
still asking, and such an answer does not shorten the wait.

**Cost.** A change of protocol: a field in the hello, the lists after it, and a seventh purpose. One handshake on the LAN for each node every 5 s. A
starting relay admits nobody for a LAN's round trips; up to 0.8 s after its first answer if a sibling is silent or it has none; and up to 4 s if all
its peers are silent.

When a whole cluster starts at once, that wait makes a lab of six sites with four relays each ready about 0.2 s later, and its first step 0.3 s longer
(2.9 s against 2.6 s: five alternating runs with and without it, at 1/100). The second step is no slower.

**Test.** `internal/run/node/revoked_test.go` and `internal/sys/config/restore_test.go`. `revoked_connections` needed its owner's folder to be given
the old list, since the owner's handshake now shuts the thief out before the case begins. That was confirmed: the original fails only in its set-up, where it expects the relay to admit the revoked key after the owner, who
has the new list, has called. Refusing it then is the fix for `old_folder_admits_the_revoked`, so no system could pass both. The copy changes nothing else, and passes.
Its two assertions are `TestEveryKindOfConnectionEndsWhenItsKeyIsRevoked` and `TestARevokedRelaysConnectionsLeaveALaneThatGoesOn`.
