# Fabric and torchtitan trained each site alone

**Found by** an independent check of the clients.

**Showed.** Without `init_process_group("braid")` each site trained to the end, though the script imported `braid.torch` and `BRAID_SITES` named two sites.

**Cause.** The check was hooked into trainers one by one.

**Fix.** Any optimizer's second step makes it, in a process that has a world and has never joined a job of several sites (`_alone.py`). The ranks compare their sites through the store, since not all may step.
The first step is spared because DCP takes one to make an optimizer's state. A process with no world may be any helper of the run's, so it is checked only under a known trainer, which Fabric now is.

**Cost.** Two more patches. With `BRAID_SITES` set, a script that trains at its own site before it makes `Elastic` or `DiLoCo` is refused.

**Test.** `test_a_world_of_one_site_is_refused`.
