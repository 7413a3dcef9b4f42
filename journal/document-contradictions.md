# Contradictions between the documents

An audit of 866e7f8 found 18 statements that contradicted another. Each was checked against the code.

| # | Subject | Decision |
|---|---|---|
| 1 | Drain time | The stronger rule holds: the server exits within the longest `request_timeout` plus 40 s, and systemd does not kill it ([K40](bugs/K40-systemd.md)). |
| 2 | `--confirm-disk-current` on an empty disk | It is ignored there. It can lose data only with a restored disk. |
| 3 | Shard 0 | Rate-limited requests need its leader. Without one coordinator the servers could exceed the provider's limit together, so the stronger promise cannot be kept. The loss of one region leaves shard 0 a majority. |
| 4 | Cancellation | A task compensates unless no step is left to stop ([K15](bugs/K15-core.md)). Reversing a finished booking would depend on when its worker reported the end. |
| 5 | The step after a cancellation | Every later step but a local one throws. A local step has no provider call to stop, and a cancellation handler may need it. |
| 6 | `TaskCancelledException` | It causes compensations, and `TaskDefinition` says so. |
| 7 | Type version | Only an operator's retry changes it. That is the only way to move a suspended task to corrected code under another version. |
| 8 | Repeated requests | A start is safe within `id_retention`, because IDs cannot be kept forever. A retry, pause or resume applies once for each `Baton-Request-Id` ([N18](bugs/N18.md)), which the OpenAPI document now lists. |
| 9 | Queries | They are retried after any failure but a decline, which is the provider's answer. |
| 10 | Step timeouts | An effect with an unknown outcome waits past its timeout, because failing would state that it did not apply. |
| 11 | `detach()` | It has no effect on an effect with a compensation, whose outcome decides whether that is sent. |
| 12 | P6 | The promise is two minutes. The checker is stricter, so that it detects stalls early. Its 10 s are not promised, because runs at full load have exceeded them. |
| 13 | Data formats | Earlier formats are migrated, and an upgrade is a rolling restart. Any other format is refused. |
| 14 | A witness's redundancy | The third replica must be current and hold every history. |
| 15 | `not_applied` | It needs both conditions: the sender is off or back, and the provider has had time to show a new record. |
| 16 | Console token | A viewer token reads, and an operator token acts. |
| 17 | OpenAPI | The stronger statement holds: `Event` has every field, which `EventSchemaTest` checks. `input` is optional, and the example has `task_id`. |
| 18 | Public packages | They include the `dev.baton.protocol` types that the SDK's methods use. |
