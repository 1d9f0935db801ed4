# An export from an old backup took a revocation back, once every node had restarted

**Showed.** The operator restores the directory and exports without first copying in the newest `revoked.pem`. Running nodes remember, and log it. After they have all restarted, the revoked key gets in.

**Found by** reading, while mending [a documented restore](export-after-a-restore.md).

**Cause.** A node's only lasting copy was the file that an export replaces.

**Fix.** A relay saves every list that it knows in its state directory, and reads that before it admits anyone. Sending each list under a name of its own was rejected: a Kubernetes Secret is replaced whole.
The first form wrote only when something new was revoked. An independent check emptied the directory, and the list never came back, so the relay now looks every second.

**Cost.** One small file. A disk that hangs delays a relay's start and its stop by `panel.SlowDisk`.

**Test.** `TestARelayThatIsSentAnOlderListStillRefusesTheKeyAfterARestart`.
