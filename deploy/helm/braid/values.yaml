# One release for each site. deploy/README.md says how to make the Secrets.

# The site's name in the cluster file. Required.
site: ""

# No image is published: build deploy/Dockerfile and push it to your registry.
image: braid:latest
imagePullSecrets: []

# The port that each relay binds, and the port of each node's admin address.
# They must match the cluster file, and admin must bind every interface
# (admin: ":9400") for the probes to reach it.
port: 7400
adminPort: 9400

# One entry for each of the site's relays in the cluster file. The annotations
# go on the relay's Service, typically to fix its public address.
relays:
  - id: 0
    annotations: {}

serviceType: LoadBalancer

# Set at the one site that the cluster file names as the controller's.
controller: false

logLevel: info

# No CPU limit by default: throttling would upset a lane's pacing.
relayResources:
  requests: {cpu: "1", memory: 1Gi}
controllerResources:
  requests: {cpu: 500m, memory: 256Mi}

nodeSelector: {}
tolerations: []
