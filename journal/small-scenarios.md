# The small fault scenarios on baton-raft

**Problem.** Most scenarios without `peak-` had never run on this engine. 56 were started once, on the engine of their moment and on cores that other jobs shared, with a load average of 20 to 200.
A failure was repeated on four exclusive cores, or under a lower load. **No report had a violation of P1 to P5,** and 54 scenarios passed in the end.

| Scenario | First run | Cause | Later run |
|---|---|---|---|
| `server-pause`, `host-pause`, `worker-pause` | Stalls of up to 2 s, long after the fault. The same on exclusive cores. | **A defect of the gateway,** below | Passed |
| `audit/witness-power-loss` | A fault was never injected | It awaited a log line that the switch had renamed. It now awaits the restored state. | Passed |
| `audit/successive-witnesses` | 7 violations of P6 | Overloaded cores: the example's outcome was uncommitted for over the 1 s that counts as exposed | Passed |
| `flapping-region`, `replace-server`, `provider-cut`, `provider-faults`, `audit/repeated-power-loss` | A time limit | Overloaded cores | Passed |
| `kill-during-snapshot-transfer`, `replace-region`, `audit/power-loss-during-move`, `audit/secure-typed-tasks`, `audit/successive-corruptions` | No report, so no check of the promises | Overloaded cores: a JVM took up to 32 s to start | Passed |
| `grow-and-shrink` | No report | Overloaded cores | **Failed:** a stall until 2.25 s after three servers had started, on shared cores. Not repeated on exclusive ones. |
| `aged-empty-disk` | Did not start | Its generated stores were missing | **Not run** |

`audit/witness-under-load`, `overload` and the `scale-` scenarios were not run.

## The only connection

The pause scenarios allow one connection to each provider. After 1,000 requests that connection takes no more, and its replacement waited for its slowest open call.
One such connection may now overlap its replacement. `ConnectionFailureTest.replacesOnlyHttp2ConnectionWhileItsLastCallIsOpen` failed first.

**Wrong guess: the airline's queue,** because it has the highest delays and only 48 streams. Its limit of requests is a billion. The late calls were the hotel's and the email provider's.

## Partial cuts, jitter and loss

`link-cut` had a peak call delay of 235 ms. `one-way-cuts` had 617 and 1,257 ms, and with the [shorter timeout](takeover.md#a-shorter-timeout-for-a-regular-peer) and a load average of 79, 1,116 and 2,472 ms. Both runs passed.
`lossy-network`, which lasts two minutes, passed with both timeouts. Thirty minutes of 20 ms jitter ran only in `make benchmark-raft`'s simulation: no false takeover with 1% or 5% loss, or with pauses of up to 300 ms.
