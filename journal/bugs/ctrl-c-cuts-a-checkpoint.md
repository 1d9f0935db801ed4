# Ctrl-C under braid agent killed the trainer while it saved

**Showed.** `ctrl_c_cuts_a_checkpoint`: 3 s after Ctrl-C the agent sent a SIGTERM of its own, and the rank died with a third of its checkpoint
written. By hand: a relative `--socket` failed once the command changed its folder.

**Found by** the independent checks before this round.

**Cause.** The agent passed a signal on whether or not the program had got it too. A signal does not say who else was sent it.

**Fix.** The agent starts a witness beside the program, and passes on only what the witness did not get, as the same signal. It no longer dies of a
second signal while the program runs. Never passing SIGINT on would have left Slurm's SIGTERM doubled; a process group of its own would too, since
Slurm signals every process, and would take the terminal from the program. The socket's path is made absolute.

The first witness was this binary. An independent check showed that `kill $(pidof /path/to/braid)` then never reached the program, that a program in a
group of its own got Slurm's signal twice, and that one report could swallow two signals. There are now two, inside and outside the group. They are
shells, and each report counts once. Without `/bin/sh` every signal is passed on.

Another check found a second signal under `timeout`, which signals its child and then the group, and under `pkill -f`, which matched the agent and the program but no witness. Two signals of a kind within 0.1 s
are now one, and a third witness has the program's words as its arguments. At first those were the words that it was started with, which swallowed a signal for a script that had since called `exec`; they now follow the program's (`test_a_sender_that_reaches_the_command_too_is_not_echoed`).

**Cost.** Two idle processes. A signal that only the agent gets still arrives 3 s late.

**Test.** `python/tests/test_agent_signals.py`, and `test_a_relative_socket_serves_a_command_that_changes_its_folder` in `test_last_send.py`.
