# T-strict-mapping: the check of primitives changed other mappings

- **Found by** the SDK tester, and by the differential test.
- **Symptom.** A `NON_DEFAULT` component with `required = true` became 0 and was sent. An inner class with a primitive, and `nulls = AS_EMPTY`
  on a class with two constructors, suspended the task. A 0 that one setter stored was reported as missing for another setter.
- **Cause.** The check of [K44](K44.md) wrapped the deserializers and instantiators that also produced the value. Jackson treats wrapped ones differently.
  Two earlier changes had repaired single cases.
- **Fix.** The value comes from a mapper without these wrappers. `PrimitiveChecker` runs them in a separate pass, whose only effect is to refuse
  a primitive for which the JSON has no value at the reported path. A setter is matched with a field of another name only if no other match is possible.
- **Test.** `MappingDifferentialTest` maps each document of `MappingSamples`, and each copy with one value removed or replaced, with the codecs for task code
  and with `JsonCodec.PAYLOAD`, which has the settings of 866e7f8.
- **Cost.** Each value is parsed and constructed twice; the time was not measured. An absent `NON_DEFAULT` component with a converter is an error again,
  as in 866e7f8, except in tasks that began on b04c882.
- **Limits.** If the check's pass fails for another reason, or for a primitive that has a value, the rest of that document is not checked. Primitive fields of a non-static inner class are not checked.
