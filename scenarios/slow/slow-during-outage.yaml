# While one region is down, another's server runs for 50 ms in every 200. The majority needs the slow
# region, so this may cost time, but no effect beyond those that the crash exposed.
extends: ../base/slow-region.yaml
faults:
  - {at: 2s, target: c, inject: {kind: crash}}
  - {at: 12s, duration: 30s, target: a, inject: {kind: duty_cycle, processes: server, run: 50ms, stop: 150ms}}
expect: {max_takeover: 2m, max_heal_takeover: 1m, max_stalls: null}
