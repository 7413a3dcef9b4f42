# One region loss at the full peak, with SDK task code that maps every payload to records.
extends: peak-takeover.yaml
cluster: {typed_tasks: true}
