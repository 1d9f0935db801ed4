# A PyTorch run is lost when every site loses a rank at once

**Showed** when an independent reader checked [the fix for Go and NumPy](every-site-loses-a-host.md). If the sites lose different ranks, the others hold the whole state as they raise. The job is lost even so.

**Cause.** A dead rank breaks its site's process group, so the site's other ranks end, and their hosts withdraw. A site is mended only while those keep their seats.

**Open.** The protocol's part is built. A surviving rank would have to pack its state as it fails, and its agent keep the seat and that state for the rank that is launched next.
A rank that fails inside a collective may be amid an update, and a launcher may kill it first.

**Test.** `test_a_run_outlives_the_loss_of_another_rank_at_every_site` in `python/tests/test_elastic_ends.py`.
