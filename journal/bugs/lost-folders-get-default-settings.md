# Restoring only `ca/` replaced every node file with a default one

**Showed.** After a restore of the one folder that the manual said to back up, `init` and `export` sent default node files over the only copies. Relays then started with empty state, and a job was lost.

**Found by** an independent check of the operator's tools.

**Cause.** `init` took any node without a node file for a new one.

**Fix.** A node is new only if the last cluster file did not list it. Its key is written before the file that lists it, and its certificate last, so an interrupted run can be told from a loss.
`init` names each lost folder and fails, after it has done the rest. Only `cert issue` makes such a folder again, and says that its settings are the defaults. A folder can be copied back from its machine as it is.
Refusing before anything is written was rejected: `cert issue` needs the new cluster file. So was going by the record of certificates, which lacks a node that is newer than the backup.

**Cost.** `init` fails in a directory whose folders have been moved away. It used to give those nodes second keys.

**Test.** `TestALostFolderIsNotMadeAgainWithDefaultSettings`, `TestANodeThatIsNewerThanTheBackupIsNotTakenForANewOne` and `TestInitIsFinishedAfterAFailureOfAnyWrite`.
