# Two forwarders that stopped 0.3 s apart cut an upload that was closed before either

- **Found by:** an independent check of the operator's tools.
- **How it showed:** A client wrote 3 MB and closed. Its forwarder was stopped, and 0.2 to 0.45 s later the far one. The destination wrote a line now and then, and read after 10 s. It got 129 kB and a reset, and the far forwarder exited with an error.
- **Cause:** The far forwarder's last read gave a line together with its decision to read no more. The stream had just closed, so sending the line failed, and that error replaced the decision.
  An unreadable socket with any other error counts as a broken connection, whose data waits only 3 s.
- **Fix:** The decision stands whether or not the last line is sent, so the stop takes its usual course.
- **Cost:** None.
- **Test:** `TestALastLineThatIsRefusedCutsNoClosedUpload`, in both directions.
