# T-skipped-converter: a Jackson converter was skipped, and a wrong amount was sent

- **Found by** the client tester.
- **Symptom.** A `NON_DEFAULT` record component with a converter from euros to cents was read as 199 instead of 19900.
- **Cause.** The fix of [K44](K44.md) gave optional parameters a deserializer of its own, and Jackson looks for a converter only if there is none.
- **Fix.** The deserializers stay Jackson's. A wrapper of the instantiator supplies the absent parameters.
- **Test.** `PresentPrimitivesTest.appliesTheConverterOfAnOptionalComponent`.
- **Cost.** A task in flight that has sent the unconverted value is suspended with a replay mismatch.
