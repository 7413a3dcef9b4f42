# A server accepted a certificate that its peers refuse

- **Found by:** the testers of the clients and of the operator's tools.
- **Symptom:** After a renewal for another host, or without client authentication, a restarted server reached no peer.
- **Cause:** Only the key and the chain were checked.
- **Fix:** A start, a reload and `check-config --node` run a handshake with the new files in memory.
- **Tests:** `ServerSecurityTest`.
- **Cost:** One handshake at each start and reload.
