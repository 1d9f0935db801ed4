# A published file was torn through a mapping

**Showed.** A subscriber got half old and half new weights from `PublishFrom`, and no error.

**Found by** an independent check of copies.

**Cause.** Only the file's time was watched.

**Fix.** `PublishFrom` hashes an `os.File` before it returns. Subscribers get a digest only if what was read for them has the same.

**Tried.** A second reading at the end, as for copies, was considered. It would miss a change that was over before the first subscriber came, and give the new weights the old number.

**Cost.** The call takes as long as reading the file.

**Test.** `TestAPublishedFileThatChangesAndKeepsItsTimeIsAnError`.
