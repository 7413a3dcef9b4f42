# K18: a first start got 200

- **Found by:** a reviewer of 866e7f8.
- **Symptom:** one start request was answered as a repetition.
- **Cause:** the router repeats an attempt whose reply is lost, and apply answered the second delivery as a duplicate.
- **Fix:** starts and signals use the request IDs of [N18](N18.md).
- **Test:** `RetryTest.answersRedeliveredStartAsTheFirstOne`.
- **Cost:** 11 bytes for each task.

## Other labels

- **Symptom:** a repeated start with other labels got the same reply as one whose labels are saved.
- **Cause:** a start's digest covers only its type and input, and the reply did not depend on the saved task.
- **Fix:** after a duplicate with labels the server reads the task's summary. The reply's `labels_saved` is false if the task lacks one of them,
  and null if it has expired or cannot be read. The CLI reports false on standard error.
  `BatonClient.startTaskAndCheckLabels` returns the value as a `LabelStatus`, and `startTask` logs false as a warning.
- **Rejected:** 409, because the interface specifies 200, and a client whose labels name its attempt would conclude that its task was not started.
  Adding the labels, because two values of one key cannot both be kept. An exception from `startTask`, for the same reason as 409.
  A return value for `startTask`, because programs that were compiled against 866e7f8 would fail with `NoSuchMethodError`.
- **Test:** `RepeatedStartTest`, `OutcomeApiTest.reportsWhatIsSavedOfACompletedPlan` and `ClientCommandsTest.startReportsLabelsThatWereNotSaved`.
  For the SDK, `BatonClientTest.reportsWhetherTheLabelsOfAStartAreSaved` and `DroppedLabelsLogTest`, which failed before.
- **Cost:** one read for each repeated start that has labels.
