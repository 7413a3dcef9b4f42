# T-omitted-reply: an unread reply over 2 MiB suspended a task and prevented its compensation

- **Found by** the connector tester.
- **Symptom.** With the reply type `JsonPayload` the task was suspended, and a cancellation and a retry sent no refund.
- **Cause.** The fix of [K44](K44.md) threw when the step returned, whether or not the code read the body.
- **Fix.** The payload carries the reason for the omission, and `JsonPayload.bytes()` throws it.
- **Test.** `ValueMappingTest.unreadOmittedReplyPreventsNeitherProgressNorCompensation`.
- **Cost.** `JsonPayload` has a second component, which a record pattern must name. The constructor with one argument remains.
