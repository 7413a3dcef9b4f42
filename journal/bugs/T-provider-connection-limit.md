# T-provider-connection-limit: slow HTTP/2 calls exhausted a provider's connections (partly open)

- **Found by:** the tester of the clients.
- **Symptom:** At a latency of 20 s and 3 calls/s, 13 to 15 connections were open. A provider that allowed 3 counted as unreachable.
- **Cause:** Since [K28](K28.md), a connection without a PING left took no call until its next reply, and a failed new connection counted as an outage.
- **Fix:** Such a connection takes calls, and [the kernel](../kernel-timeout.md) shows its loss. Behind a TCP proxy it cannot, so an empty SETTINGS frame follows each request
  that a PING would follow. A server must acknowledge it (RFC 9113, section 6.5.3), and Tomcat, Jetty and nginx accepted 16 on one connection. The limit of gRPC servers counts only PINGs; none was run.
- **Tests:** `SlowCallTest.opensNoFurtherConnectionsForSlowCalls` and `usesSilentConnectionIfProviderRefusesAnother`. Without the SETTINGS frame, all three cases of
  `writesNoCallToConnectionLostBehindProxyWithoutPingLeft` wrote a call to the lost connection 3 s after the loss.
- **Earlier attempts:** Version 0.1.0 used the connection only once the provider had refused another. A limit of two connections for slow calls, without the kernel's evidence,
  wrote 116 calls to one lost connection instead of 3.
- **Open:** A provider that leaves a further connection unanswered counts as unreachable while only slow calls are open. That looks like a cut behind a TCP proxy,
  and more PINGs make Tomcat and gRPC servers close the connection. `keepsProviderReachableIfItQueuesAnotherConnection` is expected to fail.
