# N33: one bad address closed a worker's other sessions

- **Found by** the operations tester.
- **Symptom.** A mistyped address of a new server ended every session at its Welcome. One server with an outdated address for a
  peer made workers close their working session with that peer.
- **Cause.** `ConnectionPool` threw for a malformed URL inside the handler of each Welcome, and let the last Welcome decide the
  URL of a node.
- **Fix.** A node keeps its established session. Without one, the worker tries every URL that a server advertises for it or that
  has reached it. A malformed URL is logged and skipped.
- **Test.** `BatonWorkerTest.ignoresAMalformedServerUrl` and `keepsASessionWhoseServerIsAdvertisedAtAnotherUrl`.
- **Cost.** None.
