# A cluster of three sites. docs/configuration.md describes every field.
#   braid init examples/cluster.yaml --out braid-cluster
name: example

# braid init gives each site an id for good, so they can be added, removed and reordered.
sites:
  - name: virginia
    hosts: 4 # training hosts, numbered from 0
    relays:
      - addr: 192.0.2.10:7400 # as other sites reach it; open this port for TCP and UDP
        admin: 127.0.0.1:9400 # /livez, /readyz and /metrics
      - addr: 192.0.2.11:7400
        admin: 127.0.0.1:9400

  - name: frankfurt
    hosts: 4
    relays:
      # Two relays behind one NAT address. Their own site reaches them directly.
      - {id: 0, addr: "198.51.100.1:7400", lan: "10.2.0.10:7400"}
      - {id: 1, addr: "198.51.100.1:7401", lan: "10.2.0.11:7400"}

  - name: tokyo
    hosts: 4
    relays:
      # Relay 1 was retired. Giving ids keeps the others' names as they were.
      - {id: 0, addr: "relay0.tokyo.example.com:7400"}
      - {id: 2, addr: "relay2.tokyo.example.com:7400"}

# Optional: without a controller, traffic flows but is not optimised.
controller:
  site: virginia
  admin: 127.0.0.1:9401

lanes: udp # or tcp
paths: multi # or direct
lane_mbps: 500

# Optional: the most that Braid may send over one direction of a link.
caps:
  - {from: tokyo, to: virginia, mbps: 2000}
