# K18: a first start got 200

- **Found by:** a reviewer of 866e7f8.
- **Symptom:** one start request was answered as a repetition.
- **Cause:** the router repeats an attempt whose reply is lost, and apply answered the second delivery as a duplicate.
- **Fix:** starts and signals use the request IDs of [N18](N18.md). A repeated start with other labels still gets 200, as the interface specifies, and the manual now says that the first labels stand.
- **Test:** `RetryTest.answersRedeliveredStartAsTheFirstOne`.
- **Cost:** 11 bytes for each task.
