# This has never been built: no container tools were at hand where it was written.
#
#   docker build -f deploy/Dockerfile -t keelhaul .
#   docker run --network host --stop-timeout 30 -v /var/lib/keelhaul/gateway-0:/node keelhaul \
#       keelhaul gateway --config /node/config.toml
#
# The node's folder, and any other data_dir, must belong to user 7400.

FROM rust:1.95-bookworm AS rust
WORKDIR /source
COPY . .
RUN scripts/setup && cargo build --locked --release --package keelhaul

FROM debian:bookworm-slim
COPY --from=rust /source/target/release/keelhaul /usr/local/bin/
USER 7400:7400
CMD ["keelhaul", "--help"]
