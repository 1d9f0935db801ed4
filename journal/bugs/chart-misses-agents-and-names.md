# The chart missed agents, and rendered names that Kubernetes refuses

**Showed.** No agent in the training namespace was scraped. A release named `llama-3.1` gave a Service and host names with a dot.

**Found by** an independent check that recreated public reports about similar systems.

**Cause.** A PodMonitor with no `namespaceSelector` looks only in its own. A release's name was used as it stood.

**Fix.** The monitor looks in every namespace, or in those listed. A name that must change gets a hash; others stay as they were.

**Test.** `python/tests/chart.py`, which renders the chart. No Kubernetes or Prometheus operator was run.
