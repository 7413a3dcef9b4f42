# K44: a missing amount became 0, and a time lost its zone

- **Found by** a review of the code's assumptions about Jackson.
- **Symptom.** A missing or null primitive became 0 or false. A `ZonedDateTime` kept only its offset, so adding a day across a
  clock change gave a wrong time. An omitted reply body was an empty `JsonPayload`.
- **Cause.** Jackson's defaults, and a check for omitted bodies that ran only after a mapping failure.
- **Fix.** A missing or null primitive and reading an omitted body are errors. Jackson checks only constructor parameters, so
  `RequiredPrimitivesModifier` checks fields and setters.
  A local step's value keeps its
  zone; [other values](T-zoned-input.md) do not. Tasks in flight keep their mapping, as [N10](N10.md) describes.
- **Test.** `ValueMappingTest`, `RequiredPrimitivesTest`.
- **Cost.** An optional property needs a boxed type.
- **Limits.** In a builder or without a getter, a missing property keeps its initial value, which cannot be read to tell a
  declared default from 0.
