# A server can send 48 calls to the airline at once, and queue 6 more that hold a permit. That is
# enough at normal latency. The provider is slow before each pause, which waits for a full queue.
extends: small.yaml
duration: 145s
cluster:
  provider_config: {max_connections_per_server: 1}
providers:
  - {name: airline, call_share: 0.50, mean_latency: 300ms, max_latency: 3s, status_queries_per_second: 10,
     max_streams_per_connection: 48}
  - {name: hotel, call_share: 0.25, mean_latency: 300ms, max_latency: 3s, status_queries_per_second: 0}
  - {name: card, call_share: 0.15, mean_latency: 300ms, max_latency: 3s, status_queries_per_second: 10, deduplicates: false}
  - {name: email, call_share: 0.10, mean_latency: 300ms, max_latency: 3s, status_queries_per_second: 0, deduplicates: false}
# Only a call that had passed its last check may arrive late. The send lease must stop the queued ones.
expect: {stale_work_refused: true, max_delayed_stale_calls: 3}
