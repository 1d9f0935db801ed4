# The next copy made a receiver forget that a history was damaged

- **Found by:** an independent check of [the order of copies](unanswered-copy-begins-anew.md).
- **How it showed:** It was found by reading. In a test, a copy of one new file let an earlier copy replace the folder's others.
- **Cause:** The writer that stood for all files listed none, so it was dropped as empty.
- **Fix:** It stays, as a copy of all files that started at any time until then. Histories also have a checksum.
- **Cost:** A copy that was waiting then must be run again.
- **Tests:** `TestADamagedHistoryProtectsOtherFilesAfterTheNextCopy`.
