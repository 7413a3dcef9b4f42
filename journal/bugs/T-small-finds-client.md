# The client refused a long timeout and an extreme number

- **Found by** the client tester.
- **Symptom.** A timeout of 116 days was refused. A reply with the valid number `1e9999999999` made its task's status unreadable.
- **Cause.** The client sent milliseconds, of which a duration allows ten digits. The status parser refused what `BigDecimal`
  cannot hold.
- **Fix.** The client sends days and milliseconds. In a status such a number keeps its text, with the nearest `double` as its
  value. Task code still gets a mapping error for it.
- **Test.** `ClientPayloadTest.sendsALongTimeoutInAFormThatServersParse` and `readsAStatusWithANumberBeyondTheRangeOfBigDecimal`.
- **Cost.** None.
