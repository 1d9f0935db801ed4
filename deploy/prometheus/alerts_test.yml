# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: a link is down only if all its lanes are, and it once worked
    interval: 1m
    input_series:
      - {series: 'braid_lane_up{site="a",node="0",to="b"}', values: 1 0x9}
      - {series: 'braid_lane_rtt_seconds{site="a",node="0",to="b"}', values: 0.1 0x9}
      - {series: 'braid_lane_up{site="a",node="0",to="c"}', values: 1 0x9}
      - {series: 'braid_lane_up{site="a",node="1",to="c"}', values: 1x10}
      - {series: 'braid_lane_rtt_seconds{site="a",node="1",to="c"}', values: 0.1x10}
      - {series: 'braid_lane_up{site="a",node="0",to="never"}', values: 0x10}
      - {series: 'braid_lane_rtt_seconds{site="a",node="0",to="never"}', values: 0x10}
    alert_rule_test:
      - {eval_time: 5m, alertname: BraidSiteHasNoLanes}
      - eval_time: 5m
        alertname: BraidLinkDown
        exp_alerts:
          - exp_labels: {severity: warning, site: a, to: b}
            exp_annotations: {summary: the link from a to b is down}
  - name: slow steps alert until training stops
    interval: 1m
    input_series:
      - {series: braid_last_step_sync_seconds, values: 9x40}
      - {series: braid_last_step_floor_seconds, values: 2x40}
      - {series: braid_steps_total, values: 0+2x20 40x20}
    alert_rule_test:
      - {eval_time: 35m, alertname: BraidStepsSlow}
      - eval_time: 15m
        alertname: BraidStepsSlow
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: steps take more than twice their floor; the live page says what holds them back}
  - name: a diagnosis is one alert that names its subject, however many nodes report it
    interval: 5s
    input_series:
      - {series: 'braid_diagnosis{node="0",code="cluster_file_differs",subject="relay a/1",severity="error"}', values: 1x3}
      - {series: 'braid_diagnosis{node="1",code="cluster_file_differs",subject="relay a/1",severity="error"}', values: 1x3}
      - {series: 'braid_diagnosis{node="1",code="relay_down",subject="relay a/2",severity="error"}', values: 1x3}
    alert_rule_test:
      - eval_time: 5s
        alertname: BraidError
        exp_alerts:
          - exp_labels: {severity: critical, code: cluster_file_differs, subject: relay a/1}
            exp_annotations: {summary: "relay a/1: cluster_file_differs; braid status says more"}
