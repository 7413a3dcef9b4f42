# K37: Echoed credentials entered the log

- **Found by:** an earlier review.
- **Symptom:** The body of a 401 that quoted the API key was replicated.
- **Cause:** Every reply was journaled whole.
- **Fix:** A reply that is no outcome keeps only its status code. In other replies, known credentials are masked. Plug-ins' exceptions about replies are logged without their messages.
- **Tests:** `ReplyConfidentialityTest`, `CredentialRedactorTest`.
- **Cost:** One search of each reply for each credential. A credential that the provider hashes, truncates or encodes again is not recognized.
