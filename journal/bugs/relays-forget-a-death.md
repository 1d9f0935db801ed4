# A far end that was cut off for half an hour never heard of a death

**Showed** by reading, and then in the simulator: a writer was killed while its link was cut, the link came back an hour later, and the reader waited for ever.

**Found by** an independent reader of the limits.

**Cause.** A relay forgot a process's end after 30 minutes, so that hosts which are idle between runs would not be in every row.

**Fix.** It keeps the end while it runs. After 30 minutes it reports it for 5 s in each minute, by the site's clock, so that a host's several ends are told together (`relay/ended.go`).

**Cost.** Such a far end waits up to a minute more. For a twelfth of the time a row has 6 bytes for each of the last 16 processes of each idle host, up to 256 in all.
If the relays that saw the end have all restarted by then, it is [a death that no relay saw](death-that-no-relay-saw.md).

**Test.** `TestAReaderThatWasCutOffForAnHourIsToldOfADeath`, `TestADeathIsStillToldAfterALongOutage`.
