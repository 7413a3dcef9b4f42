extends: main-job.yaml
duration: 85s
cluster: {cores_per_region: 4, server_java_options: [-Dmodes=2]}
faults:
  - {at: 32s, target: a, inject: {kind: crash}}
