{{/* The site's name as braid export puts it in the names of Secrets. */}}
{{- define "braid.site" -}}
{{ .Values.site | lower | replace "_" "-" }}
{{- end }}

{{/*
The release's name as a Service or a host may have it: with no dot, and a letter first.
One that has to be changed gets a hash, so that llama-3.1 and llama-3-1 stay apart.
*/}}
{{- define "braid.run" -}}
{{- $name := .Release.Name }}
{{- if regexMatch "^[a-z][a-z0-9-]*$" $name }}
{{- $name }}
{{- else }}
{{- regexReplaceAll "^[0-9]" $name "run-${0}" | replace "." "-" | trunc 46 }}-{{ sha256sum $name | trunc 6 }}
{{- end }}
{{- end }}

{{/* These take (dict "root" $ "role" ROLE). */}}
{{- define "braid.labels" -}}
app.kubernetes.io/name: braid
app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
app.kubernetes.io/component: {{ .role }}
{{- end }}

{{- define "braid.podMetadata" -}}
labels:
  {{- include "braid.labels" . | nindent 2 }}
annotations:
  prometheus.io/scrape: "true"
  prometheus.io/port: {{ .root.Values.adminPort | quote }}
{{- end }}

{{/* What the pods of relays and the controller have in common. */}}
{{- define "braid.nodePod" -}}
automountServiceAccountToken: false
terminationGracePeriodSeconds: 15 # a relay drains for up to about 5 s
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
nodeSelector: {{ toJson .Values.nodeSelector }}
tolerations: {{ toJson .Values.tolerations }}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{/* What every container of the braid image has. */}}
{{- define "braid.container" -}}
image: {{ .Values.image | quote }}
livenessProbe:
  httpGet: {path: /livez, port: {{ .Values.adminPort }}}
  timeoutSeconds: 5
readinessProbe:
  httpGet: {path: /readyz, port: {{ .Values.adminPort }}}
  periodSeconds: 2
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{- define "braid.logFlags" -}}
--log-format=json, --log-level={{ .Values.logLevel }}
{{- end }}

{{/*
A volume of the Secret with the given name. It is optional so that a pod without it starts, and says in
its log how to make it. Mount it whole, with no subPath, or updates will not reach the node.
*/}}
{{- define "braid.keys" -}}
- name: braid-keys
  secret: {secretName: {{ . }}, optional: true, defaultMode: 288} # 0440
{{- end }}
