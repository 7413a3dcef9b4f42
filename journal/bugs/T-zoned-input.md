# T-zoned-input: inputs, signals and results had zone IDs

The zone is now [written again](../value-mapping.md#zones).

- **Found by** the connector tester.
- **Symptom.** A relayed input was not RFC 3339, an `OffsetDateTime` could not read it, and a start that an upgraded client
  repeated was a conflict.
- **Cause.** The fix of [K44](K44.md) wrote the zone everywhere but in request bodies.
- **Fix.** Only a local step's value has the zone, because no other program reads it.
- **Test.** `ValueMappingTest.writesAZonedInputAsRfc3339` and `zonedDateTimeKeepsItsZoneOnlyInALocalStep`.
- **Cost.** That part of K44 is open again: `ValueMappingTest.zonedInputKeepsItsZone` is expected to fail.
