# T-provider-connection-limit: slow HTTP/2 calls exhausted a provider's connections (partly open)

- **Found by:** the tester of the clients.
- **Symptom:** At a latency of 20 s and 3 calls/s, 13 to 15 connections were open. A provider that allowed 3 counted as unreachable.
- **Cause:** Since [K28](K28.md), a connection without a PING left took no call until its next reply, and a failed new connection counted as an outage.
- **Fix:** Such a connection takes calls once the pool has two connections, or the provider has refused another.
- **Tests:** `SlowCallTest.opensNoFurtherConnectionsForSlowCalls` and `usesSilentConnectionIfProviderRefusesAnother`.
- **Cost:** If that connection alone is lost before its next reply, it takes calls until one times out, and they are unknown.
- **Open:** A server still needs up to three connections, with the probe. The fix does not cover a provider that leaves a further one unanswered, because without a PING that looks like a cut,
  and more PINGs make Tomcat and gRPC servers close the connection. `keepsProviderReachableIfItQueuesAnotherConnection` is expected to fail.
