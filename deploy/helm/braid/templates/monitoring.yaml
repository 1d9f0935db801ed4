{{- if .Values.monitoring.enabled }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{ toJson .Values.monitoring.labels }}
spec:
  jobLabel: app.kubernetes.io/name # which is "braid", as the rules expect
  namespaceSelector: # without one it would look only in its own
    {{- if kindIs "slice" .Values.monitoring.namespaces }}
    matchNames: {{ prepend .Values.monitoring.namespaces .Release.Namespace | uniq | toJson }}
    {{- else }}
    any: true
    {{- end }}
  selector:
    matchLabels:
      app.kubernetes.io/name: braid # so the agents of training runs too
  podMetricsEndpoints:
    - {port: admin, interval: 10s, honorLabels: true}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{ toJson .Values.monitoring.labels }}
spec:
  {{- .Files.Get "files/alerts.yml" | nindent 2 }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-dashboard
  labels:
    grafana_dashboard: "1" # by which Grafana's own chart finds it
data:
  braid.json: {{ .Files.Get "files/dashboard.json" | toJson }}
{{- end }}
