# Do not edit this copy: braid export will replace it. Checksum 1b0eec8f
# Yours to edit, in the directory that braid init wrote: braid export sends that copy over any other. See docs/configuration.md.
role: host
site: east
id: 0
socket: /run/braid.sock
forward:
  allow:
    - to: store:443
    - {to: "store:22", from: ["007"]}
  tunnels:
