# A region is isolated and must refuse all work. After it has returned, another region crashes.
extends: ../base/light.yaml
duration: 40s
faults:
  # Keeps calls open across the isolation, so that the isolated region has successors to withhold.
  - {at: 0s, duration: 2s, inject: {kind: degrade_provider, provider: airline, condition: slow}}
  - {at: 2s, duration: 12s, target: a, inject: {kind: isolate}}
  - {at: 28s, target: b, inject: {kind: crash}}
expect: {stale_work_refused: true}
