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
- **Limits.** In a task that 0.1.0 began, a record component that only the parent property ignores must still be in the JSON.
- **Open.** So must a non-final field that other code computes as 0: `PresentPrimitivesTest.acceptsAZeroThatAnotherSetterComputes` is expected to fail.
  The check sees the same object whether a setter assigned 0 or nothing did. Accepting it whenever any setter has run would let a missing amount through.
