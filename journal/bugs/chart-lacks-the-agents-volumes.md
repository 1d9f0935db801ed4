# The chart had no place for a step log or an offer, and failed with reused values

**Found by** independent readings of the chart.

**How it showed.** The agent's container could write nowhere. With 0.1.0's values, which have no `state`, the relays did not render.

**Cause.** No value mounted a volume in the agent, and the template took `state` for granted.

**Fix.** `training.agentVolumeMounts`, and a default in the template.

**Cost.** None.

**Test.** `test_the_agent_can_be_given_a_volume` and `test_values_that_are_reused_from_a_release_without_state_give_relays_a_volume`, in `make deploy-check`. Neither runs Kubernetes.
