# Ten crashes and isolations and then three partial cuts, at 30,000 calls/s with small payloads, for
# 32 cores. A region fails at most every two minutes, so it has regained its shards by then.
extends: peak-small-payloads.yaml
warm_up: 10s
duration: 440s
cluster:
  # Shortened to fit the disk.
  server_config: {snapshot_interval_bytes: 134217728}
faults:
  - {at: 2s, duration: 3s, target: a, inject: {kind: crash}}
  - {at: 46s, duration: 3s, target: b, inject: {kind: isolate}}
  - {at: 90s, duration: 3s, target: c, inject: {kind: crash}}
  - {at: 134s, duration: 3s, target: a, inject: {kind: isolate}}
  - {at: 178s, duration: 3s, target: b, inject: {kind: crash}}
  - {at: 222s, duration: 3s, target: c, inject: {kind: isolate}}
  - {at: 266s, duration: 3s, target: a, inject: {kind: crash}}
  - {at: 310s, duration: 3s, target: b, inject: {kind: isolate}}
  - {at: 354s, duration: 3s, target: c, inject: {kind: crash}}
  - {at: 398s, duration: 3s, target: a, inject: {kind: isolate}}
  - {at: 410s, duration: 5s, target: b, inject: {kind: cut_link, peer: c}}
  - {at: 422s, duration: 3s, target: b, inject: {kind: cut_link, direction: outbound}}
  - {at: 435s, target: c, inject: {kind: cut_link, direction: inbound}}
expect: {max_peak_call_delay: 2s, max_median_peak_call_delay: 750ms}
