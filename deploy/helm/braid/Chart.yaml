apiVersion: v2
name: braid
description: One site's Braid relays and the cluster's controller, or its part of a training run
type: application
version: 0.2.0
# Sidecars that end with their Job are on by default from 1.29.
kubeVersion: ">=1.29.0-0"
