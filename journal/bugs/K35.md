# K35: a card number reached the log and a task's reason

- **Found by** a reviewer of the release.
- **Symptom.** A card number in an `Integer` field was quoted in the worker's log and in `reason`, which users without access to
  payloads can read.
- **Cause.** Jackson and the JDK quote the value that they refuse, and the SDK copied their messages.
- **Fix.** `InvalidJsonException` is built from the failure's type, location and declared property names. `RedactedException`
  removes the messages of other exceptions from Jackson and the JDK, and keeps their types and stack traces.
- **Test.** `PayloadRedactionTest`, `RedactedExceptionTest`, `JsonCodecTest.describesAFailureWithoutTheValue`.
- **Cost.** Syntax errors of the HTTP API and the CLI give a line and column, but no longer the offending text.
- **Limits.** Messages that task code or other libraries write are shown unchanged.
