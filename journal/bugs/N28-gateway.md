# N28: Unchecked provider files, and a doubled connection limit

- **Found by:** the tester of the operator's tools and the tester of the client leads.
- **Symptom:** `check-config` accepted a missing CA file or plug-in, a reload accepted another certificate's key, and status queries doubled `max_connections_per_server`.
- **Cause:** The command only parsed the file, nothing compared key and certificate, and each of two pools had the whole limit.
- **Fix:** The command sets up the providers as a server does. It, a start and a reload check each key. Status queries get a quarter of the connections.
- **Tests:** `CheckConfigTest`, `ProviderLimitsTest.sharesConnectionLimitBetweenCallsAndStatusQueries`.
- **Cost:** With `status_query`, calls have a quarter fewer connections. `check-config` runs the constructors of plug-ins.
