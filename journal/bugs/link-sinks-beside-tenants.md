# A link with only control frames was suspected of sinking to 20 kB/s beside tenants

**Showed.** It was seen once, long ago. In 16 simulated runs beside eight Cubic or BBR flows on a short queue, the least capacity believed was 71 kB/s of 1 MB/s, at which control frames do not wait.

**Cause.** Not known. Those runs do not show that it cannot happen.

**Fix.** None.

**Cost.** None.

**Test.** None, since there is no failure to show.
