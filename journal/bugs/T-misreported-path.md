# T-misreported-path: a missing primitive became 0 if the enclosing object had a property of that name

- **Found by** the client tester.
- **Symptom.** For `{"type":"refund","cents":19900,"details":{}}` the provider received `"cents":0`, if `details` had an external type ID
  or a custom deserializer read it. In the mapper, nested sets with duplicates did the same.
- **Cause.** The check of [T-strict-mapping](T-strict-mapping.md) discards a refusal if the JSON has a value at Jackson's path. That path omitted `details`.
- **Fix.** Before a refusal is discarded, `MissingPropertyProbe` writes a marker into the objects that lack the name, and repeats the check. The refusal stands if the check
  fails at the same path on that marker. A task's first step records `probes_missing_properties`, so a task that has already read such a 0 still replays.
- **Test.** `MisreportedPathTest.refusesAMissingPrimitive`, which failed first, and `ValueMappingTest.historyWithoutTheProbeOfMissingPropertiesReplaysWithoutIt`.
- **Cost.** Two bytes for each task. A document whose refusal would be discarded is mapped up to 32 more times, and other documents are not affected. The time was not measured.
- **Rejected.** Discarding a refusal only for a type ID. A component that the parent property ignores also fails although it is present.
- **Open** (K44). The probe gives up after 32 mappings, which many maps of numbers or objects before the primitive can use up.
  It also proves nothing for a primitive whose own deserializer accepts the marker or throws another exception.
  `MisreportedPathTest.refusesAMissingPrimitiveAfterManyMaps` and `refusesAMissingPrimitiveWithItsOwnDeserializer` are expected to fail.
