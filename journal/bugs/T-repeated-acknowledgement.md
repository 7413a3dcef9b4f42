# A repeated acknowledgement removed a later conflict

- **Found by:** the cluster tester.
- **Symptom:** an operator acknowledged a `late_acceptance`, a webhook listed `late_success`, and the client's repetition of its request removed that from the listing.
- **Cause:** an acknowledgement removed whichever conflict was listed, and its request ID was ignored.
- **Fix:** from log entry format 5 on, the effect's saved outcome holds the request IDs of its last 16 acknowledgements. A repeated one changes nothing.
- **Tests:** `ConflictOrderTest`, `RepeatedRequestTest.derivesRequestIdFromTheHeader`.
- **Cost:** one more write for each acknowledgement.

## A conflict that nobody had read

- **Symptom:** a first request that arrived after the success removed it too, and so did a repetition without `Baton-Request-Id`.
- **Cause:** the request did not name the conflict that the operator had read.
- **Fix:** the command carries the expected conflict, and the leader refuses it while another is listed. It proposes none while an unapplied command reports an outcome of that effect,
  so the check still holds at apply, and no format changes. The console sends the conflict that it shows. A request without `conflict` expects the effect's first one.
  Events have no reason, so a success counts as a later conflict if a gateway's report precedes it.
- **Tests:** `ConflictOrderTest`, `AcknowledgementApiTest`, `ConsoleTest.acknowledgesTheConflictThatItHasShown`, `ClientCommandsTest.showsAndNamesTheConflictOfAnEffect`.
- **Cost:** such a success needs `conflict`. So does any conflict whose lookup a server of an earlier release answers, and a leader of an earlier release does not check.
- **Rejected:** requiring `conflict` always, which breaks every existing script, and checking it at apply, which needs a new entry format.

## Two related cases that stay

- **An acknowledgement that was refused because the effect had no conflict** removes the first conflict if the client repeats it after that is listed. A refusal saves nothing, so the repetition
  is a new request, and its sender acknowledged what it had not read in both attempts. One that was refused for another conflict stays refused, because a success is never replaced.
- **A webhook after its task's expiry** gets 404 and lists nothing (`EffectListingTest.findsNoEffectForAWebhookAfterTheTasksExpiry`). The expiry has deleted the history that holds the effect key.
  Any bounded retention has such an end, and the sender is told. A conflict that is listed by then stays listed as it is.
