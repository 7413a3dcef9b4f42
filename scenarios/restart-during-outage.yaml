# A server process is killed and restarted while another region is down. Its marker must let it
# vote again without the missing region's answer.
extends: base/small.yaml
duration: 55s
faults:
  - {at: 5s, target: a, inject: {kind: crash}}
  - {at: 20s, duration: 1s, target: b, inject: {kind: kill, processes: server}, stops_quorum: true}
# The limits include the start of the server.
expect: {max_takeover: 20s, max_heal_takeover: 20s}
