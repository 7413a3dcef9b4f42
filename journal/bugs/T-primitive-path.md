# T-primitive-path: a missing primitive became 0 if its name had a value elsewhere

- **Found by** the SDK tester. The new test found the case of an unwrapped record.
- **Symptom.** A missing or null primitive was sent as 0 after a duplicate in a set, after a skipped null in a list, and under `@JsonUnwrapped` with a prefix.
- **Cause.** The check of [T-strict-mapping](T-strict-mapping.md) discards a refusal if the JSON has a value at Jackson's path. In that path an index is
  the collection's current size, and the name of a field lacked its prefix. A prefixed record component did not match its required name, and so was optional.
- **Fix.** `PrimitiveChecker` finds the failing element by repeating the check on prefixes of the array. A field is reported under its name in the JSON,
  and a component is matched by its declared name. The failure alone cannot decide: a primitive that is read as a type ID
  fails like a missing one.
- **Test.** `MappingDifferentialTest.refusesAMissingPrimitiveWhoseNameHasAValueElsewhere`, and new samples with present primitives.
- **Cost.** If the check fails inside an array of n elements, it is repeated up to about log2(n) + 1 times for that array. The time was not measured.
- **Open** (K44). The rest of the document after such a primitive is not checked. `MappingDifferentialTest.refusesAMissingPrimitiveAfterAPrimitiveTypeId` is an expected failure.
