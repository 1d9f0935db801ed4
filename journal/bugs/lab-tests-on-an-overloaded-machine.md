# Four tests of real processes fail on an overloaded machine

- **Found by:** two whole runs of the tests, beside other work, at loads of about 170 and 300 on 32 cores. In a third, which ran only two suites at a time, they passed.
- **How it showed:**

| Test | What it saw |
| --- | --- |
| `TestASickRelayIsNamed`, with a slow network | The relay was named and avoided, but for losing 4% to 6% of its packets |
| `TestACapturedNetworkIsTheTrueOneAndCanBeReplayed` | A link of 12 Mbit/s peaked at 5.8, 16.4 and 19.5 |
| `TestCountersAndLogsEqualWhatClientsSaw` | A thousand commits took over a minute |
| `TestPlantedBugsAreCaught/false-silence` | The run ended for want of progress in 15 s, before the planted bug was seen |

- **Cause:** Not traced. The emulated links and the relays' measurements both need a processor on time.
- **Fix:** None in the product, and no test was changed. `make test` no longer runs these suites beside the Python tests, which fill every core.
