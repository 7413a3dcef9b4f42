# T-success-after-timeout: an earlier timeout discarded the end of a confirmed request

- **Found by:** the tester of the recorded runs.
- **Symptom:** One HTTP/2 call timed out. The provider then confirmed a 1 MB request on that connection before it read the body. The step was `succeeded`, and the provider got about 130,000 bytes and a reset.
- **Cause:** Since [T-late-after-large-success](T-late-after-large-success.md), a connection that ever had a timeout was reset when it closed.
- **Fix:** TCP delivers in order, so a reply on a stream that was opened after the timed-out request's last byte proves that the provider has read that request. The connection then closes with a FIN.
  A higher stream ID alone would prove nothing, because the frames of streams interleave.
- **Test:** `LateDeliveryTest.closesHttp2ConnectionWithoutResetIfACallAfterTheTimedOutOneWasAnswered`, which failed first. It observes the close, not a lost body.
- **Cost:** One stream property for each request.
