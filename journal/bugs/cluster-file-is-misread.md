# The cluster file was misread

**Showed.** `id: 010` was relay 8, `hosts: 2.5` was 2, `mbps: 0` beside a share was no cap, and `192.0.2.300:7400` was an address.

**Found by** an independent check that recreated public reports about similar systems.

**Cause.** Numbers were left to the YAML library, a written zero could not be told from none, and nothing looked at an address's host.

**Fix.** See [reading settings](../reading-settings.md).

**Test.** `TestWhatIsPlainIsReadAsItWasMeant`, `TestErrorsNameFileFieldAndFix` and `stored_test.go` in `internal/sys/config`.
