# A slow name server stopped a launch

**Showed.** With the first of two name servers down, an agent never started its command, and blamed the firewall.

**Found by** an independent check that recreated public reports about similar systems.

**Cause.** The look-up counted against the time for a call, and was cancelled with it.

**Fix.** See [names](../machines.md#names).

**Test.** `names_test.go` in `internal/run/node`.
