# T-early-success: a success was saved while the rest of its request was discarded

- **Found by:** the gateway tester.
- **Symptom:** A provider answered 200 after the head of a 1 MB request. After its half-close, or the end of the server's process, it got only 127,999 bytes. The step was `succeeded`.
- **Cause:** A request counts as written once the kernel has it, and the fix of [K46](K46.md) made every close but the pool's discard the kernel's buffer.
- **Fix:** `SO_LINGER=0` applies only while a request is unanswered. After a 2xx to a body over 8 KiB, later requests on that connection do not set it either. A smaller body fits TCP's initial window.
- **Tests:** `LateDeliveryTest.deliversRestOfRequestAfterEarlySuccessAndHalfClose`, `closesAnsweredConnectionWithoutResetWhenTheGatewayEnds` and `resetsConnectionWithOpenCallOnlyIfEarlierSuccessWasSmall`, which failed before.
- **Cost:** Up to two system calls for each request. On a connection with such a large success, the kernel of a killed server can retransmit an unanswered call, as before K46's fix.
- **Limit:** The JDK does not report acknowledged bytes. A lost machine, or a reset after a failure of the connection, still discards what the provider has confirmed without reading it.
