# From the root of the repository: docker build --file deploy/Dockerfile --tag mtca:local .
FROM golang:1.27.3 AS build
WORKDIR /source
COPY . .
RUN CGO_ENABLED=0 go build -pgo=cmd/mtca/cpu.pgo -trimpath -ldflags=-s -o /mtca ./cmd/mtca

FROM scratch
# The Web PKI roots, for mirrors and archives that use HTTPS.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
USER 65532:65532
COPY --from=build /mtca /usr/local/bin/mtca
ENTRYPOINT ["/usr/local/bin/mtca"]
CMD ["serve", "--config", "/etc/mtca/node.toml"]
