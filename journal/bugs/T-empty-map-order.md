# T-empty-map-order: a null map that is declared as empty kept insertion order

- **Found by** the SDK tester.
- **Symptom.** A task that began on b04c882 was suspended for good if its code added entries to a null `HashMap<LocalDate, Integer>` with `nulls = AS_EMPTY`
  and sent them in the map's order.
- **Cause.** The empty value bypassed `SetOrderModule`, which restores the hash order.
- **Fix.** The empty value of a map or set is ordered like one that is read from `{}` or `[]`.
- **Test.** `MappingDifferentialTest.mapsANullDeclaredAsEmptyToAHashMap`.
