# K20: a decline read "status code 0"

- **Found by** a reviewer of the release.
- **Symptom.** A webhook's decline without `status_code` gave that text as the task's reason.
- **Cause.** `EffectDeclinedException` printed the default of the absent field.
- **Fix.** It names a status code only if there is one.
- **Test.** `ValueMappingTest.declineWithoutAStatusCodeNamesNone`.
- **Cost.** None.
