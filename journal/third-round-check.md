# The promises, checked again after the fixes

An independent check held real processes under faults to the 69 promises that the brief and the documents made at 3e9c037. It ran on six commits, up to 34559bf, while fixes were still landing,
on a busy machine. Its judge excuses silence while the cores are full.

| What ran | Faults | Commits | Result |
| --- | --- | --- | --- |
| its own clusters: 11 runs, over UDP, TCP and blocked UDP, with all 30 kinds of bout | 762 | 27,263 | one hang |
| `make audit`, seed 52101 | 96 | 2,869 | 20 rules of 21 kept: a rank's timeout blamed its own site |
| `make chaos`, 30 seeds | 928 | 21,749 | all kept |
| scripts from the documents | | | two runs of one name merged; a stall was not named |

Four more runs were void, three of them for want of cores. After the last fixes `make audit` ran again, on seed 61207, and kept all 21 rules under 96 faults.

| Verdict | Promises |
| --- | --- |
| **broken** | [two runs that merged](bugs/runs-merge-through-a-spare.md), since mended in part: P5, P16, P35, P36. [The hang](bugs/one-of-two-waits-for-an-idle-host.md): P30, P41, P42. The wrong blame, since mended: P22. [The stall](bugs/stall-hidden-by-another-job.md): P60 |
| held | P1 to P4, P7 to P10, P12, P15, P20, P21, P23 to P28, P33, P38 to P40, P47, P54 |
| held, in the part that was tried | P6, P11, P14, P17 to P19, P29, P31, P32, P37, P43, P44, P46, P48, P50, P55, P57, P59, P61, P62, P64 |
| not checked | P13, P34, P45, P49, P51 to P53, P56, P58, P63, P65 to P69 |

"Held" speaks only of these runs. The README's known issues break more, P2 and P3 among them.

Of the 116 reproductions of the bugs that were known at 3e9c037, 113 passed on 94ae9d4, and one more once its set-up allowed for revocations being passed on. One [has been fixed since](bugs/upgrade-ends-the-run.md), and `allocator_deadlock` needs a GPU, which could not be had.

## At the user's shape

`make racks` has six sites of 40 relays, at 1/200 of the rate. On 3e9c037 it hung once a rack lost its network. With the fixes, in one run, all 25 steps were right, and the host's old process was told that it had been replaced.

## Attempts to break the fixes

Independent attempts broke the first form of most of the large fixes: fencing, founding, scouts, retries under PyTorch, resuming an elastic run, and the end of an agent. What they found is in [each bug's file](bugs), or is a known issue.
Many small fixes were only read. The last mends to the PyTorch client's recovery and to the lanes have not been attacked again.
