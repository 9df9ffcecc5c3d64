# The `leafsign` binary, for every role. Build it in the repository's root:
#
#   docker build --file deploy/Dockerfile --tag leafsign:0.6.0 .
FROM docker.io/library/rust:1.95-bookworm AS build
WORKDIR /source
COPY Cargo.toml Cargo.lock ./
COPY clients/python clients/python
COPY crates crates
RUN cargo build --release --locked --package leafsign

# It has the C library, its resolver and the system's trust store, and no shell.
FROM gcr.io/distroless/cc-debian12:nonroot
COPY --from=build /source/target/release/leafsign /usr/local/bin/leafsign
USER 65532:65532
ENTRYPOINT ["/usr/local/bin/leafsign"]
