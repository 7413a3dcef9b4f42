# K13: an XML outcome reached the task quoted, and an acceptance lost its body

- **Found by:** a reviewer of 866e7f8.
- **Symptom:** the task got a JSON string instead of the document.
- **Cause:** the outcome route saved every body as JSON, and progress events had no reply.
- **Fix:** a string body for an effect with an XML request is saved as that text. The event of an acceptance holds its reply.
- **Test:** `OutcomeApiTest.savesXmlOutcomeUnquotedAndRefusesAnotherBody` and `EffectListingTest.recordsReplyOfAnAcceptance`.
- **Cost:** an outcome with a string body reads the task's history.
