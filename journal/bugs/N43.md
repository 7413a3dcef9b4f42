# N43: Shards and resends starved at a limit

- **Found by:** the tester of the client leads.
- **Symptom:** Over 30% of the tasks made no call for 50 s, and a resend waited past its key retention.
- **Cause:** Shards tick in a fixed order, and first attempts had strict priority.
- **Fix:** After a refusal a shard asks again at a random time within 50 ms. In half of those rounds, resends go first.
- **Tests:** `CallFairnessTest`.
- **Cost:** Freed capacity can be unused for up to 50 ms. At a limit, a backlog of resends takes about half of the capacity.
