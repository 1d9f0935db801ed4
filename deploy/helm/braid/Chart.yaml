apiVersion: v2
name: braid
description: One site's Braid relays, and optionally the cluster's controller
type: application
version: 0.1.0
# A Service with one port for both TCP and UDP is stable from 1.26.
kubeVersion: ">=1.26.0-0"
