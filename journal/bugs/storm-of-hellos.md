# Three processes of one host raised a storm of hellos

**Showed.** Launch seed 74 never ended. Several processes of each of two hosts were attached at once, and hellos filled the link between them within two seconds.

**Found by** the simulator, once it launched a job more than twice.

**Cause.** A hello from a process that is not believed is answered to all of that host's, and each answers in turn. Only the answers to one rival were limited.

**Fix.** A peer gets eight such answers in 200 ms, whoever asks.

**Test.** Simulator: `TestManyProcessesOfOneHostRaiseNoStormOfHellos`.
