# Bookings with four children, signals and updates, and six schedules, run beside the small
# workload through a crash, that region's return and the isolation of another.
extends: base/small.yaml
duration: 70s
composition: {provider: rail, bookings_per_second: 20, leg_count: 4, cancelled_fraction: 0.3, schedule_count: 6}
providers:
  - {name: airline, call_share: 0.60, mean_latency: 300ms, max_latency: 3s, status_queries_per_second: 10}
  - {name: rail, call_share: 0.25, mean_latency: 200ms, max_latency: 1s, status_queries_per_second: 0, decline_fraction: 0}
  - {name: card, call_share: 0.15, mean_latency: 300ms, max_latency: 3s, status_queries_per_second: 10, deduplicates: false}
faults:
  - {at: 5s, duration: 15s, target: a, inject: {kind: crash}}
  - {at: 45s, duration: 12s, target: b, inject: {kind: isolate}}
