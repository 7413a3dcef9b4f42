# A request was never repeated at a URL whose reply had stopped inside its body

- **Found by:** the client and gateway tester.
- **Symptom:** with one URL, a connection went silent after 1,400 bytes of a reply. The CLI waited for its whole `--retry-timeout` of 60 s without a second attempt.
- **Cause:** the JDK's request timeout ends with the head of the reply, and the client opens at most one attempt at each URL.
- **Fix:** an attempt whose reply has brought no byte for 20 s is cancelled at its server's next turn, and then replaced.
- **Test:** `RequestAttemptsTest.replacesAnAttemptWhoseReplyBodyHasStalled`, which failed first.
- **Cost:** none.
