# Four tests of real processes fail on an overloaded machine

- **Found by:** two whole runs of the tests, beside other work, at loads of about 170 and 300 on 32 cores. In a third, which ran only two suites at a time, they passed.
- **How it showed:**

| Test | What it saw |
| --- | --- |
| `TestASickRelayIsNamed`, with a slow network | The relay was named and avoided, but for losing 4% to 6% of its packets |
| `TestACapturedNetworkIsTheTrueOneAndCanBeReplayed` | A link of 12 Mbit/s peaked at 5.8, 16.4 and 19.5 |
| `TestCountersAndLogsEqualWhatClientsSaw` | A thousand commits took over a minute |
| `TestPlantedBugsAreCaught/false-silence` | The run ended for want of progress in 15 s, before the planted bug was seen |

- **Cause:** They were run again on three cores, beside 21 busy loops. Two faults are the product's.

| Test | Cause |
| --- | --- |
| The sick relay | The product. A relay measures its own loss, but is called slow only once over nine tenths of its padded answers are late, for 3 s on end. A crowded examiner counts each at a third, and some answers pass: in a trace, loss was named after 4 s, and slowness after 15 s. An examiner whose own timers are 25 ms late forgets all that it has counted, so one that is starved every second never gets there. That part was shown on the state machine alone |
| The capture | The product. With only the relays stopped for 70% of the time, links of 12 Mbit/s were put at 7.4 to 8.7, and one of 20 at 27.5. That one was still at 28.3 some 14 s after the fault had been undone. A capture copies the rate controller's estimate. A low one may be what such relays can send; the high one was not traced further |
| The counters | Slowness, as far as was seen. With no faults, steps came steadily at 20 to 30 a second, and the test allows a minute for a thousand. It failed beside a second lab, and [has been replaced](counters-test-times-the-machine.md) |
| The planted bug | Not repeated: it passed, in 95 s. It gives each of 19 calm rounds 15 s, where campaigns allow a minute so as to tell a hang from a busy machine |

- **Open.** The other three tests are unchanged. `make test` no longer runs these suites beside the Python tests, which fill every core.
- **Weighed:** Calling a lossy relay slow at a lower share. Loss makes padded answers late too, so a true but partial complaint would become a false one. Keeping the count through a stall would accuse sound relays of the examiner's own pauses.
- **Tests**, expected to fail: `TestAnExaminerThatIsStarvedNowAndThenStillFindsARelaySlow` and `TestRelaysThatAreShortOfProcessorsCaptureTheTrueNetwork`.
