# Alert rules for Braid. They expect every node to be scraped under the job
# "braid". docs/operating.md says what to do about each.
groups:
  - name: braid
    rules:
      - alert: BraidNodeDown
        expr: up{job="braid"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
      - alert: BraidNodeNotReady
        expr: braid_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is not ready; its /readyz says why"
      - alert: BraidSiteUnreachable
        expr: min by (of) (braid_site_reachable) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.of }} is unreachable, and steps that include it are waiting"
      - alert: BraidSiteHasNoLanes
        # Unlike the last, this needs no controller.
        expr: max by (site) (braid_lane_up) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "no relay of {{ $labels.site }} reaches another site"
      - alert: BraidLinkDown
        # A link that has never worked has no round trip, and may be left out on purpose.
        expr: max by (site, to) (braid_lane_up) == 0 and max by (site, to) (max_over_time(braid_lane_rtt_seconds[1d])) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "the link from {{ $labels.site }} to {{ $labels.to }} is down"
      - alert: BraidRelaysDown
        expr: max by (of) (braid_site_relays_down) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.of }} has relays down: {{ $value }}"
      - alert: BraidNoController
        # The controller is optional: drop this rule if the cluster file has none.
        expr: max by (site) (braid_plan_live) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} hears no controller, so its traffic is not optimised"
      # Nodes confirm a diagnosis before they report it, so these two need not wait.
      # The codes left out have patient rules of their own.
      - alert: BraidError
        expr: max by (code, subject) (braid_diagnosis{severity="error", code!~"site_unreachable|link_down|relay_down|controller_absent|host_silent|job_stalled"})
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.subject }}: {{ $labels.code }}; braid status says more"
      - alert: BraidWarning
        expr: max by (code, subject) (braid_diagnosis{severity="warning"})
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.subject }}: {{ $labels.code }}; braid status says more"
      - alert: BraidJobStalled
        # One site may pause for a checkpoint.
        expr: max by (subject) (max_over_time(braid_diagnosis{code="job_stalled"}[20s]))
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "a job is stalled, waiting for {{ $labels.subject }}"
      # A job's hosts all count the same steps. The one that waits least began last, so its time is the network's.
      - alert: BraidStepsSlow
        expr: >-
          min by (job_name) (rate(braid_job_sync_seconds_sum[5m]) / rate(braid_job_sync_seconds_count[5m]))
          > 2 * max by (job_name) (rate(braid_job_floor_seconds_total[5m]) / rate(braid_job_sync_seconds_count[5m]) > 0) + 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "steps of {{ $labels.job_name }} take more than twice their floor; the live page says what holds them back"
      - alert: BraidStepsAborting
        # Every run ends with one of the causes left out.
        expr: >-
          max by (job_name, cause) (increase(braid_job_steps_total{outcome="aborted", cause!~"left|finished"}[10m])) > 3
          > on (job_name) group_left 0.05 * max by (job_name) (increase(braid_job_steps_total{outcome="committed"}[10m]))
        labels: {severity: warning}
        annotations:
          summary: "over one step in twenty of {{ $labels.job_name }} aborts as {{ $labels.cause }}; the step log says who is blamed"
      - alert: BraidStepLogDropping
        expr: increase(braid_host_step_log_dropped_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} cannot write its step log: its disk is slow, full or failing"
      - alert: BraidChunksRejected
        expr: increase(braid_host_rejected_total[10m]) > 0 or increase(braid_relay_dropped_total{reason="damaged"}[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} rejected damaged frames: suspect a relay's memory"
      - alert: BraidCertificateExpiring
        expr: braid_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "the certificate of {{ $labels.node }} expires within 30 days: run braid cert renew"
