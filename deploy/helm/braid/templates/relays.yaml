{{- if .Values.relays }}
{{- $self := dict "root" $ "role" "relay" }}
{{- $name := printf "braid-relay-%s" (include "braid.site" $) }}
{{- /* With --reuse-values, an older release's values take the place of values.yaml. */}}
{{- $state := .Values.state | default dict }}
# A StatefulSet replaces one pod at a time, and never runs two under one name.
# A pod's name is also that of its Service and its Secret.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
spec:
  replicas: {{ .Values.relays }}
  serviceName: {{ $name }}
  podManagementPolicy: Parallel # for starting and scaling; upgrades still go in turn
  updateStrategy:
    type: RollingUpdate
  minReadySeconds: 10 # a relay is ready at once, and needs some seconds more to open its lanes
  selector:
    matchLabels:
      {{- include "braid.labels" $self | nindent 6 }}
  # Not an emptyDir, which every upgrade would wipe.
  volumeClaimTemplates:
    - metadata: {name: state}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $state.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ $state.size | default "2Gi" | quote }}}
  template:
    metadata:
      {{- include "braid.podMetadata" $self | nindent 6 }}
    spec:
      {{- include "braid.nodePod" $ | nindent 6 }}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels:
              {{- include "braid.labels" $self | nindent 14 }}
      containers:
        - name: relay
          {{- include "braid.container" $ | nindent 10 }}
          args: [relay, "--config=/etc/braid/$(POD)/node.yaml", {{ include "braid.logFlags" $ }}]
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: STATE_DIRECTORY, value: /var/lib/braid}
          ports:
            - {name: admin, containerPort: {{ .Values.adminPort }}}
            - {name: tcp, containerPort: {{ .Values.port }}, protocol: TCP}
            - {name: udp, containerPort: {{ .Values.port }}, protocol: UDP}
          resources: {{ toJson .Values.relayResources }}
          volumeMounts:
            - {name: braid-keys, mountPath: /etc/braid, readOnly: true}
            - {name: state, mountPath: /var/lib/braid}
      volumes:
        # The pods share a template, so each holds the keys of all the site's relays: see docs/threat-model.md.
        - name: braid-keys
          projected:
            defaultMode: 288 # 0440
            sources:
              {{- range $id := until (int .Values.relays) }}
              - secret:
                  name: {{ $name }}-{{ $id }}
                  optional: true
                  items:
                    {{- range list "node.yaml" "cluster.yaml" "ca.pem" "cert.pem" "key.pem" "revoked.pem" }}
                    - {key: {{ . }}, path: {{ $name }}-{{ $id }}/{{ . }}}
                    {{- end }}
              {{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow # a broken relay must not hold up the draining of its machine
  selector:
    matchLabels:
      {{- include "braid.labels" $self | nindent 6 }}
{{- range $id := until (int .Values.relays) }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}-{{ $id }}
  annotations: {{ get $.Values.serviceAnnotations (toString $id) | default dict | toJson }}
spec:
  type: {{ $.Values.serviceType }}
  {{- if eq $.Values.serviceType "LoadBalancer" }}
  externalTrafficPolicy: Local
  {{- end }}
  # Relays must reach each other in order to become ready, and while they drain.
  publishNotReadyAddresses: true
  selector:
    statefulset.kubernetes.io/pod-name: {{ $name }}-{{ $id }}
  ports:
    - {name: tcp, port: {{ $.Values.port }}, protocol: TCP}
    - {name: udp, port: {{ $.Values.port }}, protocol: UDP}
{{- end }}
{{- end }}
