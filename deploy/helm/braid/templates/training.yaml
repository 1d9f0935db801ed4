{{- $run := .Values.training }}
{{- if $run.hosts }}
{{- if or .Values.relays .Values.controller }}
{{- fail "a Job cannot be upgraded, so a training run needs a release of its own: set relays=0 and controller=false" }}
{{- end }}
{{- if not (and $run.image $run.command) }}
{{- fail "set training.image to an image with PyTorch and Braid's wheel, and training.command to what it should run" }}
{{- end }}
{{- $self := dict "root" $ "role" "host" }}
{{- $name := include "braid.run" $ }}
# Gives the pods names, by which torchrun finds the first.
apiVersion: v1
kind: Service
metadata:
  name: {{ $name | quote }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    {{- include "braid.labels" $self | nindent 4 }}
{{- range $rank := until (int $run.hosts) }}
---
# One Job for each host, so that a pod, and the machine that it lands on, get no other host's key.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $name }}-{{ $rank }}
spec:
  backoffLimit: {{ $run.backoffLimit }}
  podReplacementPolicy: Failed # two processes must not hold one identity
  template:
    metadata:
      {{- include "braid.podMetadata" $self | nindent 6 }}
    spec:
      hostname: {{ $name }}-{{ $rank }}
      subdomain: {{ $name | quote }}
      restartPolicy: Never
      # The agent stays after the trainer until the other sites have what it owes them, which an outage delays.
      terminationGracePeriodSeconds: {{ int $run.graceSeconds }}
      automountServiceAccountToken: false
      imagePullSecrets: {{ toJson $.Values.imagePullSecrets }}
      nodeSelector: {{ toJson $run.nodeSelector }}
      tolerations: {{ toJson $run.tolerations }}
      securityContext:
        runAsUser: {{ int $run.user }}
        runAsGroup: {{ int $run.user }}
        fsGroup: {{ int $run.user }}
        seccompProfile: {type: RuntimeDefault}
      initContainers:
        - name: agent
          restartPolicy: Always # a sidecar: it starts before the trainer, and ends after it
          {{- include "braid.container" $ | nindent 10 }}
          args: [agent, --config=/etc/braid/node.yaml, --socket=/run/braid/agent.sock, "--admin=:{{ $.Values.adminPort }}", {{ include "braid.logFlags" $ }}]
          ports:
            - {name: admin, containerPort: {{ $.Values.adminPort }}}
          startupProbe: # the trainer waits until a relay answers
            httpGet: {path: /readyz, port: {{ $.Values.adminPort }}}
            periodSeconds: 1
            failureThreshold: 60
          resources:
            # Shared pages are charged to whoever touches them first. For two steps' results that is
            # the agent, and it holds partial sums too. It has no limit, which could only kill it.
            requests: {cpu: {{ $run.agentCPU | quote }}, memory: {{ add 256 (mul 3 $run.stepMiB) }}Mi}
          volumeMounts:
            - {name: braid-keys, mountPath: /etc/braid, readOnly: true}
            - {name: braid-socket, mountPath: /run/braid}
            {{- range $run.agentVolumeMounts }}
            - {{ toJson . }}
            {{- end }}
      containers:
        - name: trainer
          image: {{ $run.image | quote }}
          command: {{ toJson $run.command }}
          env:
            - {name: BRAID_AGENT, value: /run/braid/agent.sock}
            - {name: BRAID_JOB, value: {{ $.Release.Name | quote }}}
            - {name: BRAID_SITES, value: {{ $run.sites | quote }}}
            # torchrun takes its options from these.
            - {name: PET_NNODES, value: "{{ int $run.hosts }}"}
            - {name: PET_NODE_RANK, value: "{{ $rank }}"}
            - {name: PET_MASTER_ADDR, value: {{ $name }}-0.{{ $name }}}
            {{- range $run.env }}
            - {{ toJson . }}
            {{- end }}
          resources: {{ toJson $run.resources }}
          volumeMounts:
            - {name: braid-socket, mountPath: /run/braid}
            - {name: shm, mountPath: /dev/shm}
            {{- range $run.volumeMounts }}
            - {{ toJson . }}
            {{- end }}
      volumes:
        {{- include "braid.keys" (printf "braid-host-%s-%d" (include "braid.site" $) (add $run.firstHost $rank)) | nindent 8 }}
        - {name: braid-socket, emptyDir: {medium: Memory, sizeLimit: 1Mi}}
        - {name: shm, emptyDir: {medium: Memory, sizeLimit: {{ $run.shm }}}}
        {{- range $run.volumes }}
        - {{ toJson . }}
        {{- end }}
{{- end }}
{{- end }}
