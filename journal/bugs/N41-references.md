# N41: a plan of 43 KB ended six workers

- **Found by** the design reviewer and the client tester.
- **Symptom.** An effect with 2,000 references to a signal of 2 MB ended each worker with `OutOfMemoryError`.
- **Cause.** Each reference parsed and retained its own copy, and the size was checked only once the request was built. A repeated
  path placeholder had the same effect.
- **Fix.** `ReferenceResolver` parses each step's result once for a request, keeps only the selected values, and fails the request
  as soon as they total twice the payload limit.
- **Test.** `PlanReferenceTest`, with 20 references, checks that the refusal precedes the build.
- **Cost.** Each referenced value is serialized once more, to measure it.
