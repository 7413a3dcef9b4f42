# T-provider-connection-limit: slow HTTP/2 calls exhausted a provider's connections (partly open)

- **Found by:** the tester of the clients.
- **Symptom:** At a latency of 20 s and 3 calls/s, 13 to 15 connections were open. A provider that allowed 3 counted as unreachable.
- **Cause:** Since [K28](K28.md), a connection without a PING left took no call until its next reply, and a failed new connection counted as an outage.
- **Fix:** Such a connection takes calls once the provider has refused another.
- **Test:** `SlowCallTest.usesSilentConnectionIfProviderRefusesAnother`.
- **Cost:** If that connection alone is then lost before its next reply, it takes calls until one times out, and they are unknown. The same holds at `max_connections_per_server`.
- **Undone:** A limit of two connections for slow calls gave that cost to every slow provider. The gateway tester saw 116 calls written to one lost connection, against 3 in the release.
  Preferring a connection with a PING left would not help, because slow calls exhaust the PINGs of both. `writesNoCallToConnectionWithoutPingLeft` failed with the limit.
- **Open:** Slow calls need many connections. A provider that leaves a further one unanswered counts as unreachable, because without a PING that looks like a cut,
  and more PINGs make Tomcat and gRPC servers close the connection. `opensNoFurtherConnectionsForSlowCalls` and `keepsProviderReachableIfItQueuesAnotherConnection` are expected to fail.
  So is `writesNoCallToConnectionWithoutPingLeftAtConnectionLimit`, which shows the cost above. Holding such calls back would let a slow provider at its limit receive none until a reply arrives.
