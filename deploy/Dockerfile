# The image of an operator or a mirror. See docs/installation.md.
# Build it in the root of the repository: docker build --file deploy/Dockerfile --tag vidalia .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY Cargo.toml Cargo.lock ./
COPY crates crates
RUN cargo build --release --locked --package vidalia && strip target/release/vidalia

FROM debian:bookworm-slim
RUN apt-get update \
    && apt-get install --yes --no-install-recommends ca-certificates \
    && rm -r /var/lib/apt/lists/* \
    && groupadd --gid 7000 vidalia \
    && useradd --uid 7000 --gid vidalia --home-dir /var/lib/vidalia --shell /usr/sbin/nologin vidalia \
    && install -d -o vidalia -g vidalia -m 750 /var/lib/vidalia /run/vidalia
COPY --from=build /source/target/release/vidalia /usr/bin/vidalia
# Neither directory is a VOLUME: an anonymous one would put the witness on a disk, and `--rm` would
# delete the key shares with it.
USER 7000:7000
WORKDIR /var/lib/vidalia
EXPOSE 7000 7001
ENTRYPOINT ["vidalia"]
CMD ["node", "--config", "/var/lib/vidalia/config.toml"]
