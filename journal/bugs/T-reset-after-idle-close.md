# An idle close discarded the end of a confirmed HTTP/2 request

- **Found by:** the client and gateway tester.
- **Symptom:** A provider answered 200 after the headers of a 1 MB request and read it at 300 KB/s. The step was `succeeded`, and the provider got about 415,000 bytes.
- **Cause:** A request counts as written once the kernel has it, so the pool closed the connection after `idle_timeout`. Linux answers input on a closed socket, here the
  provider's WINDOW_UPDATE, with a reset and discards the send buffer. [T-early-success](T-early-success.md) had covered only providers that stay silent.
- **Fix:** After a success with a body over 8 KiB, the gateway half-closes an HTTP/2 connection, and discards input until the provider closes or `request_timeout` passes.
  The provider receives the same bytes as before, and the connection leaves the pool at the same time.
- **Tests:** `LateDeliveryTest.deliversRestOfHttp2RequestIfTheProviderWritesAfterTheClose`, which failed first, and `replacesHalfClosedHttp2ConnectionThatTheProviderLeavesOpen`.
- **Cost:** One file descriptor until the provider closes.
- **Limit:** A killed server, or that timeout, still closes the socket. [T-drain-during-upload](T-drain-during-upload.md) covers SIGTERM.
- **Rejected, by reasoning:** A PING after the body, because servers [limit PINGs](K28.md). Keeping the connection in the pool, where it would block calls at the connection limit.
