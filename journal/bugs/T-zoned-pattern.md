# T-zoned-pattern: a local step could not read its own time, or passed the zone ID on

- **Found by** the client tester.
- **Symptom.** A `ZonedDateTime` with a `@JsonFormat` pattern suspended the task. In a `Map`, it reached the provider with `[Europe/Paris]`.
- **Cause.** The fix of [K44](K44.md) wrote the zone into a local step's value whatever type read it back.
- **Fix.** The zones are kept only if the result type reads that JSON, and then gives the same request body as without them.
- **Test.** `ValueMappingTest.localStepOmitsAZoneThatItsTypeCannotRead`.
- **Cost.** A local step's value is serialized twice, and mapped twice more if it has a zone. One such property drops every zone in the value.
