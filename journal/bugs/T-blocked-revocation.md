# An unusable node certificate prevented the revocation of a token

**Found by** the tester of recorded runs, by reading.

**How it showed.** While the node's certificate file was invalid or expired, a deleted token stayed valid. The log said only `Cannot reload`.

**Cause.** A reload replaced the tokens after it had checked the certificate.

**Fix.** Tokens are replaced first, and the message says so.

**Test.** `CertificateExpiryTest.revokesTokenIfNodeCertificateIsUnreadable`, which failed first.

**Cost.** A refused reload can have changed the tokens.
