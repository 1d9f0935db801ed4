# A long `TMPDIR` stopped a launch without being named

**Showed.** `braid agent -- COMMAND` refused the socket path that it had chosen itself, and said only to choose a shorter one.

**Found by** an independent check of situations from the field.

**Cause.** The message did not say where the path comes from.

**Fix.** It names `TMPDIR` and `--socket`. Falling back to another folder was rejected: a scheduler's `TMPDIR` may be the only one that a job's processes share.

**Cost.** None.

**Test.** `TestASocketPathThatIsTooLongNamesWhatSetsIt`.
