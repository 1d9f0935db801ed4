# The first release made store/ and sent/ of this file, with its misreadings. Never change them. Their keys guard nothing.
name: old
controller: {site: east, admin: "127.0.0.1:9401"}
sites:
  - name: east
    hosts: 1
    relays:
      - {id: 010, addr: "192.0.2.1:7400", lan: "relay.east.example:7500", admin: ":9400"}
  - name: "007"
    id: 5
    relays:
      - {addr: "192.0.2.300:7400"}
lanes: tcp
paths: direct
lane_mbps: 1e7
caps:
  - {from: east, to: "007", mbps: 0, share: 0}
  - {from: "007", to: east, mbps: 0.5}
