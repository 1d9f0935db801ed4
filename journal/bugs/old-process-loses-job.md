# An old process that was heard again lost the job

**Showed.** `woken_process_loses_job` and `returning_machine_loses_the_job`: a machine that was only unreachable came back after its host had been started elsewhere, and every site got `ErrJobLost`.

**Found by** the independent checks before this round.

**Cause.** Peers believed whichever process answered their challenge. The old one found commits that it had never voted on, called the job lost, and all took its word.

**Fix.** A peer remembers the incarnations that it has seen replaced, and hellos carry their sender's age, for a peer that has itself restarted. It never believes the older again, and tells it. That one gets `ErrReplaced` and leaves its relays, which turn back to the other.
The simulator showed that an old process which kept its connections heard nothing, and that an age misleads if a clock leaps, so an age is two bounds.
An independent check broke the first version twice. A late hello made a dead process seem the younger, and the only live one was dismissed: now both must answer a fresh challenge. And a restarted peer met only the newest connection: now relays copy a first hello to all of a host's.
A member that finds commits without its vote stops only itself.
Seed 39 then had two processes that began 65 ms apart, less than a hello takes: keeping the believed one then dismissed the younger in seed 102534. Where ages are that close, a peer now listens to both for 2 s, and goes by each one's quickest hello. It answers them at the pace of hellos: at first each answer brought two more (seed 103).

**Cost.** Hellos are about 14 bytes longer. A restart is believed 2 s late if the ages leave any doubt. The newer process may lose a round trip of traffic. A second process that is started by mistake now ends the first for good.

**Test.** `TestAProcessThatWasReplacedStopsAlone`, `TestAPeerThatHasRestartedMeetsBothProcessesOfAHost`, `TestALateHelloDoesNotFenceTheOnlyProcessOfAHost`, `TestOfTwoProcessesOfNearlyOneAgeTheYoungerIsBelieved`; simulator, `TestSuccessionSeeds`.
