FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked -p tidewell

FROM debian:bookworm-slim
# Nodes trust the system's certificates for the store.
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates && rm -rf /var/lib/apt/lists/*
COPY --from=build /source/target/release/tidewell /usr/local/bin/tidewell
USER 10001:10001
ENTRYPOINT ["tidewell"]
CMD ["--help"]
