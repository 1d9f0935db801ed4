# A reader's `Shutdown` waited out its patience for a writer that had ended

- **Found by:** an independent check of the Go package, on real processes. It came with [the wait for receipts](reader-ends-before-its-receipt.md).
- **Showed as:** A writer closed its stream and exited, and its site's only relay restarted at once. The reader closed later, and its `Shutdown` stayed though every relay was up.
- **Cause:** The relay stopped before it had told of the writer's end, so nobody was left to acknowledge the receipt, or to say so.
- **Fix:** `Shutdown` gives up on a silent writer once its site has been heard for 15 s without listing it. A live host finds a restarted relay well within that.
- **Cost:** That wait is still 15 s. A writer that is cut off from all its own relays for longer, just as its last bytes arrive, may report a loss where there was none.
- **Limit:** If the writer's relays stay down, the reader stays for its patience. It sees the same as in an outage.
- **Set aside:** Not waiting if the last bytes came long before. The outage may have begun with them, and the writer still wait.
- **Test:** `TestAReaderDoesNotStayForAWriterThatItsRelaysNoLongerList`, which stayed for the whole minute before.
  `TestAWriterThatHasLostItsRelaysReportsNoLossIfItsReaderHadAll` shows the cost, and `TestAReaderDoesNotStayForAnEndedWriterWhoseRelaysStayDown` the limit. Both are expected to fail.
