# K39: a reference to an omitted reply named no step

- **Found by** the stress tester.
- **Symptom.** The task failed with only the parser's message about empty input.
- **Cause.** A plan read replies as `JsonPayload`, for which an omitted body looked like an empty one.
- **Fix.** A plan reads them as `ProviderReply`. The reason names the step, and says that its body was omitted or is not JSON.
- **Test.** `PlanReferenceTest.namesTheStepWhoseReplyCannotBeRead`.
- **Cost.** None.
