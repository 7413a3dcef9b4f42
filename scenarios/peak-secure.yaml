# One region loss at the full peak, with tokens, and TLS between clients, servers, workers and providers.
extends: peak-takeover.yaml
cluster: {secure: true}
