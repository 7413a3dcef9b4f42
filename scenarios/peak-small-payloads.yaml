# main-job.yaml with requests and replies of 300 bytes, for 32 cores and a disk of 32 GiB.
extends: main-job.yaml
workload: {request_bytes: 300}
providers:
  - {name: airline, call_share: 0.50, reply_bytes: 300}
  - {name: hotel, call_share: 0.25, reply_bytes: 300}
  - {name: card, call_share: 0.15, reply_bytes: 300}
  - {name: email, call_share: 0.10, reply_bytes: 300, deduplicates: false}
