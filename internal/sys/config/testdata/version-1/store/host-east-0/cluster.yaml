# Written by braid init. Edit the original and run that again.
name: old
sites:
  - id: 0
    name: east
    relays:
      - id: 8
        addr: 192.0.2.1:7400
        lan: relay.east.example:7500
        listen: :7500
        admin: :9400
    hosts: 1
  - id: 5
    name: "007"
    relays:
      - id: 0
        addr: 192.0.2.300:7400
        lan: 192.0.2.300:7400
        listen: :7400
    hosts: 0
controller:
  site: east
  admin: 127.0.0.1:9401
lanes: tcp
paths: direct
lane_mbps: 1e+07
caps:
  - from: east
    to: "007"
    share: 0
  - from: "007"
    to: east
    mbps: 0.5
revision: 1
