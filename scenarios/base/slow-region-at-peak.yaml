# For a region that is slow for 90 s at 30,000 calls/s. It may cause one stall of at most 5 s. A slow
# host exposes no call, so the checker fails any listed effect whose reply was not lost.
extends: ../peak-small-payloads.yaml
duration: 150s
expect: {max_takeover: 5s, max_heal_takeover: 0s, max_stalls: 1}
