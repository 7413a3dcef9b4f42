# Truncates the log so often that a replica which was away for half a minute needs a snapshot.
extends: small.yaml
cluster:
  server_config: {snapshot_interval_bytes: 4000000}
