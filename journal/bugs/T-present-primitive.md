# T-present-primitive: a present 0 or false was reported as missing

New tasks have [another mapping](../value-mapping.md), which accepts a component that the parent ignores.

- **Found by** the client tester.
- **Symptom.** A reply such as `"0 EUR"` or `{"isRefundable": false}` suspended its task, and the capture could not be refunded.
- **Cause.** The check of [K44](K44.md) assumed that only a property's own deserializer assigns it.
- **Fix.** It skips what Jackson or the class assigns otherwise: scalars, object references, delegating creators, final fields beside a constructor with
  parameters, a type discriminator, and accessors without a field of their own. It also skips `nulls = SKIP`, and fields that the parent property ignores.
  The copies that Jackson makes of a recursive type's deserializer now record their properties too.
- **Test.** `PresentPrimitivesTest`, `RequiredPrimitivesTest.acceptsAZeroThatACreatorReadsFromAScalar`.
- **Cost.** Those properties are not checked. A discriminator's own field stays 0 or false unless it is `visible`, as in plain Jackson.
- **Limits.** A record component that only the parent property ignores, and a non-final field that other code computes, must still be in the JSON.
  `PresentPrimitivesTest.acceptsAMissingComponentThatTheParentIgnores` is expected to fail.
