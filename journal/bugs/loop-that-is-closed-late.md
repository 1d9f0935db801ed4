# A DiLoCo loop that is closed late overwrote weights

**Found by** an independent attempt to break the fixes of DiLoCo's loop and schedulers.

**Showed.** After a `break` under `bar = tqdm(zip(diloco.iterations(n), loader))` the sites' models differed. The script loaded its best weights, and the common model replaced them as `bar` was freed.

**Cause.** [The first fix of `break`](diloco-break-and-schedule.md) wrote the common model over the script's as Python freed the loop's generator. That happens at no known time, and can raise to nobody.

**Fix.** The model is written only while the script asks for an iteration or calls `finish()`. That call takes the last sync wherever the loop was left: each step says where the scripts have stopped, and once all have, its round is taken again as the last.
A process that exits amid its iterations [fails](left-loop-only-warns.md), unless it has called `close(keep_own=True)`. Neither depends on seeing the `break`.

**Cost.** A script that leaves its loop needs one more line to get one model. An early `finish()` sends one fragment twice. One more number in each sync.
A process that never exits, or ends with `os._exit()`, has only a warning in its log, and none while it holds the iterator.

**Failed attempt.** Counting each weight's writes, to guess whether the script had loaded any, missed buffers, `.data` and `dcp.load`. And sites differed until the `zip` was freed.

**Rejected.** To raise from `model.state_dict()` or `close()` would lose the model of a script that saves after a `break`, as 0.2.0's manual allows, and under a kept `zip` that cannot be told from a save inside the loop.

**Test.** `test_diloco_breaks.py`. `test_elastic_drawn_runs.py` draws a way to leave, and an iteration, for each site.
