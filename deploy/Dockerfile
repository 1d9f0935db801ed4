# The image of the static binary: `make image`, or from an unpacked release
#   podman build -f deploy/Dockerfile -t braid:0.2.0 .
# A node trusts only its cluster's authority, so it needs no other file.
FROM scratch AS folders
WORKDIR /lib/braid

FROM scratch
COPY bin/braid LICENSE /
# Where a relay keeps the runs of jobs. Any user may write there, since the node's folder decides which one runs it.
COPY --from=folders --chmod=1777 /lib /var/lib
VOLUME /var/lib/braid
ENV STATE_DIRECTORY=/var/lib/braid
USER 65532:65532
ENTRYPOINT ["/braid"]
