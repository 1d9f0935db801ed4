# Yours to edit, in the directory that braid init wrote: braid export sends that copy over any other. See docs/configuration.md.
role: operator
site: east
id: 0
