# T-abandoned-streams: timed-out HTTP/2 streams blocked other calls

- **Found by:** the tester of the clients.
- **Symptom:** With one connection of 20 streams and 5% of the calls unanswered, other calls waited up to 10.6 s.
- **Cause:** Since [K28](K28.md), a timed-out stream was never reset, and counted toward the stream limit until the connection was replaced.
- **Fix:** One such stream is reset for every eight replies, so that resets stay rare among the requests.
- **Test:** `SlowCallTest.resetsTimedOutStreamWhileOtherCallsAreAnswered`.
- **Cost:** If more than about one call in nine times out, the streams still accumulate until the connection is replaced.
