# A link in a source was followed in the agent's mounts

**Showed.** An absolute link failed as missing, or sent the agent's own file of that path, which could be its key.

**Found by** independent checks of disks and of upgrades.

**Cause.** The agent read through `/proc/self/fd/N`, and the kernel resolves an absolute link from the reader's root.

**Fix.** The agent stays within the folder that it is given (`os.Root`). It asks the command to open anything else, and is passed the descriptor.

**Cost.** A round trip to the command for each piece of such a file. `braid cp` refuses an older agent, which would follow the link itself.

**Test.** `test_cp_sends_the_file_that_the_shell_would_open`.
