# In the root of a clone: docker build --file ops/container/Dockerfile --tag chainsync .
FROM rust:1.95-slim-bookworm AS build
WORKDIR /source
COPY . .
RUN CARGO_PROFILE_RELEASE_STRIP=symbols cargo install --locked --path crates/chainsync --root /build

FROM debian:bookworm-slim
COPY --from=build /build/bin/chainsync /usr/local/bin/
# The slim image has no CA roots, which https:// mirrors and S3 need.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
RUN install -d -o 10001 -g 10001 /var/lib/chainsync
USER 10001:10001
ENV CHAINSYNC_DATA_DIRECTORY=/var/lib/chainsync/data
ENV CHAINSYNC_PROBE_ADDRESS=0.0.0.0:9337
ENV CHAINSYNC_LOG_FORMAT=json
VOLUME /var/lib/chainsync
ENTRYPOINT ["chainsync"]
CMD ["run"]
