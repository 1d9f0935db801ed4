{{/* Each node has its own key, so its own Deployment and Secret. */}}
{{- define "braid.node" -}}
{{- $values := .root.Values -}}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .name }}
spec:
  replicas: 1
  strategy:
    type: Recreate # two processes must not hold one identity
  selector:
    matchLabels:
      braid/node: {{ .name }}
  template:
    metadata:
      labels:
        braid/node: {{ .name }}
        app.kubernetes.io/name: braid
        app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
        app.kubernetes.io/component: {{ .role }}
      annotations:
        prometheus.io/scrape: "true"
        prometheus.io/port: {{ $values.adminPort | quote }}
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 15 # a relay drains for up to about 5 s
      imagePullSecrets: {{ toJson $values.imagePullSecrets }}
      nodeSelector: {{ toJson $values.nodeSelector }}
      tolerations: {{ toJson $values.tolerations }}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels:
              app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
              app.kubernetes.io/component: {{ .role }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: {{ .role }}
          image: {{ $values.image | quote }}
          args: [{{ .role }}, --config=/etc/braid/node.yaml, --log-format=json, --log-level={{ $values.logLevel }}]
          ports:
            - {name: admin, containerPort: {{ $values.adminPort }}}
            {{- if eq .role "relay" }}
            - {name: tcp, containerPort: {{ $values.port }}, protocol: TCP}
            - {name: udp, containerPort: {{ $values.port }}, protocol: UDP}
            {{- end }}
          livenessProbe:
            httpGet: {path: /livez, port: admin}
          readinessProbe:
            httpGet: {path: /readyz, port: admin}
            periodSeconds: 2
          resources: {{ toJson .resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            # The whole Secret, with no subPath, so that updates reach the node.
            - {name: node, mountPath: /etc/braid, readOnly: true}
      volumes:
        - name: node
          secret:
            secretName: {{ .name }}
            defaultMode: 288 # 0440
{{- end }}

{{- define "braid.site" -}}
{{ .Values.site | lower | replace "_" "-" }}
{{- end }}
