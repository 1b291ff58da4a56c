# From the root of the repository: docker build --file deploy/Dockerfile --tag mtca:local .
FROM golang:1.27.3 AS build
WORKDIR /source
COPY . .
RUN CGO_ENABLED=0 go build -pgo=cmd/mtca/cpu.pgo -trimpath -ldflags=-s -o /mtca ./cmd/mtca

# The base image holds only the Web PKI roots, for mirrors that use HTTPS, and the user 65532.
FROM gcr.io/distroless/static-debian12:nonroot
COPY --from=build /mtca /usr/local/bin/mtca
ENTRYPOINT ["/usr/local/bin/mtca"]
CMD ["serve", "--config", "/etc/mtca/node.toml"]
