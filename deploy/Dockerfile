# Build from the repository root: docker build -f deploy/Dockerfile -t ledgerkv .
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /image/ledgerkv ./cmd/ledgerkv \
 && install -d -m 0700 -o 65532 -g 65532 /image/var/lib/ledgerkv /image/run/ledgerkv \
 && install -d -m 1777 /image/tmp

FROM scratch
# The roots are for an archive behind HTTPS.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /image/ /
USER 65532:65532
# Mount the node's directory at /etc/ledgerkv, writable, and a directory under the
# host's /run at /run/ledgerkv: the sync marker file must outlive the container, but not a reboot.
VOLUME /var/lib/ledgerkv
ENTRYPOINT ["/ledgerkv"]
CMD ["serve", "--config", "/etc/ledgerkv/config.toml", "--data-dir", "/var/lib/ledgerkv", "--runtime-dir", "/run/ledgerkv"]
