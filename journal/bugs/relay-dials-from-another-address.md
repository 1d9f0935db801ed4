# A relay dialled from another address than its own

**Showed.** Where a relay has its machine's second address, and the firewall admits only relays' addresses, no link came up.

**Found by** an independent check that recreated public reports about similar systems.

**Cause.** Neither calls nor UDP lanes chose a source.

**Fix.** See [machines](../machines.md#the-address-that-a-relay-calls-from).

**Test.** `TestARelayCallsFromItsOwnAddress` in `internal/run/node`, and `TestAFastLaneSendsFromSeveralPortsOfItsAddress` in `internal/relay/lane/udp`.
