# From the repository's root: docker build -f deploy/Dockerfile -t braid .
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG VERSION=devel
RUN CGO_ENABLED=0 go build -trimpath -ldflags "-X github.com/braid-net/braid/internal/cli.version=$VERSION" -o /braid ./cmd/braid

# A node trusts only its cluster's authority, so it needs no other file.
FROM scratch
COPY --from=build /braid /braid
COPY LICENSE /LICENSE
USER 65532:65532
ENTRYPOINT ["/braid"]
