# Each site has one release for its relays, and one for each training run: see docs/launching.md.

# The site's name in the cluster file. Required.
site: ""

# No image is published: run `make image`, and push it to your registry.
image: braid:0.2.0
imagePullSecrets: []

# The port that each relay binds, and the port of each node's admin address.
# They must match the cluster file, and admin must bind every interface
# (admin: ":9400") for the probes to reach it.
port: 7400
adminPort: 9400

# How many relays the site has in the cluster file, with ids from 0. 0 in a training run's release.
relays: 1
serviceType: LoadBalancer
# For the relays' Services, by id, typically to fix their public addresses: {"0": {key: value}}
serviceAnnotations: {}

# Each relay's volume, for the runs of jobs: see docs/relay-state.md.
state:
  size: 2Gi
  storageClass: "" # the cluster's default

# Set at the one site that the cluster file names as the controller's. It is off because a cluster has only one.
# It gains planned paths and trees: see journal/no-controller.md for the figures.
controller: false

logLevel: info

# No CPU limit by default: throttling would upset a lane's pacing.
relayResources:
  requests: {cpu: "1", memory: 1Gi}
controllerResources:
  requests: {cpu: 500m, memory: 256Mi}

# Where relays and the controller may run.
nodeSelector: {}
tolerations: []

# These need the Prometheus operator's custom resources. Enable them in the relays' release.
# They gain scraping and alerts, and no speed (journal/watching.md). They are off because a release fails where those resources are unknown.
monitoring:
  enabled: false
  labels: {} # by which your Prometheus selects monitors and rules
  namespaces: all # or a list of those in which to find agents, beside the release's own

training:
  # How many pods, each a host of the cluster file. 0 for no training.
  hosts: 0
  firstHost: 0
  # The run's sites, with commas. Empty for all that have hosts. Write site/N for one whose firstHost differs.
  sites: ""
  # An image with PyTorch and Braid's wheel, and what to run in it. torchrun
  # finds its site's other pods by itself, and Braid the other sites' releases of the same name:
  # [torchrun, --nproc-per-node=8, train.py]
  image: ""
  command: []
  env: []
  resources: {}
  volumes: []
  volumeMounts: []
  # Which of those volumes the agent has, for a node file's step_log and offer. It can write nowhere else.
  agentVolumeMounts: []
  nodeSelector: {}
  tolerations: []
  # The trainer and its agent must be one user.
  user: 65532
  # The most that one pod's ranks send in a step, which sets the agent's request for memory.
  stepMiB: 512
  agentCPU: "1"
  # The size of /dev/shm, for NCCL and data loaders. It counts against the trainer's memory.
  shm: 8Gi
  # How often a pod that fails is started again.
  backoffLimit: 6
  # How long a pod may take to end. Keep it above the process group's timeout (30 minutes unless the script sets
  # one): after an outage at the last step, the agent needs up to so long to tell the other sites. It usually ends at once.
  graceSeconds: 1860
