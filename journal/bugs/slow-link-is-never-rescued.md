# On a slow link, a line from its reader cut an upload seconds after its close

- **Found by:** an independent check of the operator's tools.
- **How it showed:** At 15 Mbit/s a client wrote 25 MB and closed, and 1.2 s later the destination wrote a line. It lacked the last megabyte, and both forwarders exited with 0.
- **Cause:** A closed program's kernel answers data with a reset, and discards what it has yet to send. A running forwarder took that into memory only once the stream had blocked for half a second, and wrote to the program regardless.
- **Fix:** No forwarder writes to a closed program whose kernel holds data that it still means to carry. A running one waits until that has been taken, at the link's pace or into memory. That also closes the half second that was known.
- **Considered, and not built:** Looking for a close on a timer, which only shortens the window. Asking only while the forwarder's own buffer holds something: that is empty for a moment whenever it reads faster than the program's kernel sends.
- **Cost:** One netlink question for each write to a program on this machine, about 15 µs on a busy machine. A program that writes to one that has gone is reset only once that one's kernel is empty, which takes minutes if the 1 GiB is full and nothing moves.
- **Left:** [Programs on other machines, and those that close with data unread](stopping-forwarder-and-a-talking-reader.md). A close in the instant between the question and the write is like the second.
- **Test:** `TestALineFromItsReaderCutsNoUploadThatAClosedProgramsKernelHolds`, in both directions.
