# SIGTERM discarded the end of a confirmed HTTP/2 request

- **Symptom:** A provider answered 204 before it had read a request of 12,000 bytes, and the gateway closed. The step was `succeeded`, and the request's end never arrived.
- **Cause:** The call had ended, so the drain did not wait for it. The event loops' shutdown closed the socket without the [half-close](T-reset-after-idle-close.md), and the provider's next frame reset it.
- **Fix:** The gateway tracks the HTTP/2 connections that had a success with a body over 8 KiB, also those from before a reload. Its close half-closes them, and waits until the provider closes, for at most 30 s.
- **Test:** `LateDeliveryTest.deliversRestOfHttp2RequestIfTheProviderWritesAfterTheClose`, whose two shutdown cases failed before.
- **Cost:** A provider that ignores the half-close delays the exit by up to 30 s. If the drain has also used its whole margin, the server exits with 1 at its usual limit.
- **Rejected:** Ending the call only when the kernel's buffer is empty. Netty's `TCP_INFO` has no count of unsent bytes, and NIO has no `TCP_INFO`.
