# A new address was taken for blocked UDP

**Showed.** A relay's machine got a new address, and its name followed. Lanes used TCP for 150 s, and `status` blamed a firewall.

**Found by** an independent check of deployments.

**Cause.** UDP is aimed at the address of the pairing's connection. The TCP lane that stood in kept the lane up, so nothing paired again until that connection's keep-alives ran out.

**Fix.** When a lane's new connection has other addresses than the pairing's, that is probed every second. If its address has gone, the two pair again within ten.

**Test.** `TestUDPFollowsARelaysMachineToItsNewAddress`.

**Not taken.** Pairing again at once. A relay with two addresses behind a firewall that does block UDP could then pair for ever.
