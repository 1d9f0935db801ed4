{{- range .Values.relays }}
{{- $name := printf "braid-relay-%s-%d" (include "braid.site" $) (int .id) }}
---
{{ include "braid.node" (dict "root" $ "name" $name "role" "relay" "resources" $.Values.relayResources) }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  annotations: {{ .annotations | default dict | toJson }}
spec:
  type: {{ $.Values.serviceType }}
  {{- if eq $.Values.serviceType "LoadBalancer" }}
  externalTrafficPolicy: Local
  {{- end }}
  # Relays must reach each other in order to become ready, and while they drain.
  publishNotReadyAddresses: true
  selector:
    braid/node: {{ $name }}
  ports:
    - {name: tcp, port: {{ $.Values.port }}, protocol: TCP}
    - {name: udp, port: {{ $.Values.port }}, protocol: UDP}
{{- end }}
