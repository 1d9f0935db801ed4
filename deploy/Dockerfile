# The image of the static binary: `make image`, or from an unpacked release
#   podman build -f deploy/Dockerfile -t braid:0.1.0 .
# A node trusts only its cluster's authority, so it needs no other file.
FROM scratch
COPY bin/braid LICENSE /
USER 65532:65532
ENTRYPOINT ["/braid"]
