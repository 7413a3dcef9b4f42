# Workers could not reconnect after the authority was replaced

- **Found by:** the tester of the operator's tools.
- **Symptom:** After the documented steps, every new handshake of a running worker failed.
- **Cause:** The SDK read its CA file once.
- **Fix:** It reads the file at each full handshake, and keeps the previous certificates if that fails.
- **Tests:** `ServerSecurityTest.clientTrustsAuthorityThatIsAppendedToItsCaFile`.
- **Cost:** One file read for each full handshake.
