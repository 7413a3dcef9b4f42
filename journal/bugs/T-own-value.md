# T-own-value: a local step could not read its own value

- **Found by** the connector tester.
- **Symptom.** A value with a primitive under `@JsonIgnore` or `@JsonInclude(NON_DEFAULT)` suspended its task.
- **Cause.** The fix of [K44](K44.md) required primitives that serialization omits.
- **Fix.** `RequiredPrimitivesModifier` lets such a property be missing. The first attempt called Jackson's `findInclusion` for a
  property without a getter, which throws.
- **Test.** `ValueMappingTest.localStepReadsItsValueWithAnIgnoredPrimitive`, `RequiredPrimitivesTest`.
- **Cost.** Such a property may also be missing from an input or a reply.
- **Limits.** A primitive that is write-only, or that a custom serializer or filter omits, is still required.
