# K28: PINGs made Tomcat close connections

- **Found by:** an earlier review.
- **Symptom:** Each HTTP/2 call of 5 s or more was applied and ended unknown.
- **Cause:** A PING followed each 0.4 s of silence, and each timeout sent a reset. Tomcat closes a connection whose control frames outweigh its requests.
- **Fix:** One PING follows a request, with at most two between replies. During longer silence, new handshakes and TCP keep-alive monitor the path. A stream that transfers nothing is abandoned without a reset.
- **Tests:** `SlowCallTest` runs Tomcat, Jetty and nginx with their defaults. Its Tomcat tests failed before.
- **Cost:** One handshake a second while only slow calls are open, and by the constants a cut is then noticed about 0.6 s later.
