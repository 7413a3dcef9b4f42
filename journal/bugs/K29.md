# K29: Addresses and tokens

- **Found by:** an earlier review.
- **Symptom:** A second address was not tried after a failed handshake, busy connections ignored DNS changes, and each 401 fetched a token.
- **Cause:** Only a TCP failure selected the next address, only new connections resolved the host, and a 401 always discarded the token.
- **Fix:** Any failed or slow handshake starts the next address. Connections to an address that has left DNS take no more calls. Rejections replace a token at most once in 10 s.
- **Tests:** `OAuth2Test`, which failed before. `AddressSelectionTest` needs the new resolver interface. Its five cases of this bug fail once the fallback and the retirement of connections are disabled.
- **Cost:** A token that is revoked just after a replacement is used for up to 10 s.
