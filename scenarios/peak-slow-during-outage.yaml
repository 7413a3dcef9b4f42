# For 32 cores: while one region is down, another's server has a quarter of its cores. The majority
# needs the slow region, so this may cost time, but no effect beyond those that the crash exposed.
extends: base/slow-region-at-peak.yaml
duration: 180s
faults:
  - {at: 5s, target: c, inject: {kind: crash}}
  - {at: 30s, duration: 90s, target: a, inject: {kind: limit_cores, processes: server, cores: 2}}
expect: {max_takeover: 2m, max_heal_takeover: 1m, max_stalls: null, min_calls_per_second: null}
