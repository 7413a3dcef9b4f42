# Region b loses its providers and hands over its shards. Region a loses its providers too, at the
# moment when it receives the first one, so those shards must move twice within one time limit.
# The isolations leave a without shards, and so without connections that could detect its cut early.
extends: base/small.yaml
duration: 60s
faults:
  - {at: 2s, duration: 3s, target: a, inject: {kind: isolate}}
  - {at: 10s, duration: 3s, target: a, inject: {kind: isolate}}
  - {at: 22s, duration: 25s, target: b, inject: {kind: cut_providers}}
  - at: 22s
    duration: 20s
    target: a
    after_metric: {series: baton_shard_leaders, at_least: 1}
    inject: {kind: cut_providers}
