# N41: Large replies exhausted the heap

- **Found by:** the gateway tester.
- **Symptom:** 1,200 gzip replies of 1.85 MB ended two servers.
- **Cause:** The budget counted compressed bytes, ended before a result was saved, and did not depend on the heap.
- **Fix:** One budget of a quarter of the heap counts decoded bodies until the core has saved them. Large replies to queries are refused first, then large replies to effects.
- **Tests:** `ReplyMemoryTest`, which needs the new budget and ran only with the fix, and `CallFairnessTest.releasesMemoryOfReplyOnlyOnceItIsSaved`.
- **Cost:** A refused reply must be fetched again. Without deduplication or a status query, its effect needs an operator.
