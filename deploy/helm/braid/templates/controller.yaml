{{- if .Values.controller }}
{{- $self := dict "root" $ "role" "controller" }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: braid-controller
spec:
  replicas: 1
  strategy:
    type: Recreate # two processes must not hold one identity
  selector:
    matchLabels:
      {{- include "braid.labels" $self | nindent 6 }}
  template:
    metadata:
      {{- include "braid.podMetadata" $self | nindent 6 }}
    spec:
      {{- include "braid.nodePod" $ | nindent 6 }}
      containers:
        - name: controller
          {{- include "braid.container" $ | nindent 10 }}
          args: [controller, --config=/etc/braid/node.yaml, {{ include "braid.logFlags" $ }}]
          ports:
            - {name: admin, containerPort: {{ .Values.adminPort }}}
          resources: {{ toJson .Values.controllerResources }}
          volumeMounts:
            - {name: braid-keys, mountPath: /etc/braid, readOnly: true}
      volumes:
        {{- include "braid.keys" "braid-controller" | nindent 8 }}
{{- end }}
