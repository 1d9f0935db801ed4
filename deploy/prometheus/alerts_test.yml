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
      - {series: 'braid_job_sync_seconds_sum{job_name="run",node="0"}', values: 0+18x20 360x20}
      - {series: 'braid_job_floor_seconds_total{job_name="run",node="0"}', values: 0+4x20 80x20}
      - {series: 'braid_job_sync_seconds_count{job_name="run",node="0"}', values: 0+2x20 40x20}
      - {series: 'braid_job_sync_seconds_sum{job_name="one site is late",node="0"}', values: 0+18x40}
      - {series: 'braid_job_sync_seconds_sum{job_name="one site is late",node="1"}', values: 0+5x40}
      - {series: 'braid_job_floor_seconds_total{job_name="one site is late",node="0"}', values: 0+4x40}
      - {series: 'braid_job_sync_seconds_count{job_name="one site is late",node="0"}', values: 0+2x40}
      - {series: 'braid_job_sync_seconds_count{job_name="one site is late",node="1"}', values: 0+2x40}
    alert_rule_test:
      - {eval_time: 35m, alertname: BraidStepsSlow}
      - eval_time: 15m
        alertname: BraidStepsSlow
        exp_alerts:
          - exp_labels: {severity: warning, job_name: run}
            exp_annotations: {summary: steps of run take more than twice their floor; the live page says what holds them back}
  - name: aborts alert once for all hosts, and only if they are many among the commits
    interval: 1m
    input_series:
      - {series: 'braid_job_steps_total{job_name="run",node="0",outcome="aborted",cause="silent"}', values: 0+1x20}
      - {series: 'braid_job_steps_total{job_name="run",node="1",outcome="aborted",cause="silent"}', values: 0+1x20}
      - {series: 'braid_job_steps_total{job_name="run",node="0",outcome="committed"}', values: 7x20}
      - {series: 'braid_job_steps_total{job_name="fast",node="0",outcome="aborted",cause="silent"}', values: 0+1x20}
      - {series: 'braid_job_steps_total{job_name="fast",node="0",outcome="committed"}', values: 0+100x20}
      - {series: 'braid_host_step_log_dropped_total{node="1"}', values: 0x10 5x10}
    alert_rule_test:
      - eval_time: 15m
        alertname: BraidStepsAborting
        exp_alerts:
          - exp_labels: {severity: warning, job_name: run, cause: silent}
            exp_annotations: {summary: over one step in twenty of run aborts as silent; the step log says who is blamed}
      - eval_time: 15m
        alertname: BraidStepLogDropping
        exp_alerts:
          - exp_labels: {severity: warning, node: "1"}
            exp_annotations: {summary: "1 cannot write its step log: its disk is slow, full or failing"}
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
