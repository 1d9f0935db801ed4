# A host in doubt got `ErrReplaced`, and never its step's outcome

**Showed.** A site voted and was cut off. The others committed, shut down and launched the name again. When its links returned, it was not told of the commit, though the relays had the will.

**Found by** an independent check of the core, on real processes.

**Cause.** The fence came before the will, and a host that has stopped reads none.

**Fix.** A fenced host that has voted decides nothing more, but stops only once it has the outcome or has read every will.

**Cost.** If there is no outcome to learn, `ErrReplaced` comes 5 s later, or up to a minute where relays keep hundreds of wills.

**Test.** `TestAHostInDoubtIsToldOfTheCommitThoughItHearsOfARelaunchFirst`.
