{{- if .Values.controller }}
{{ include "braid.node" (dict "root" . "name" "braid-controller" "role" "controller" "resources" .Values.controllerResources) }}
{{- end }}
