# T-local-zone: a local step dropped the zone beside a derived getter or in a set

- **Found by** the SDK tester.
- **Symptom.** A time after a clock change was sent with the wrong offset.
- **Cause.** Zones were kept only if the JSON with and without them was rewritten to the same bytes. A zone changes derived values and hash orders.
- **Fix.** `Payloads.encodeLocalValue` drops zones only if the type cannot read them, or if the mapped value would add zone IDs to a request.
- **Test.** `ValueMappingTest.localStepKeepsTheZoneBesideADerivedGetterAndInASet`.
- **Cost.** None. Recorded values are read as before.
