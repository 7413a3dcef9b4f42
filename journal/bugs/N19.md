# N19: the client and polymorphic types changed values

- **Found by** the SDK tester, and a tester who checked reports about other systems.
- **Symptom.** `BatonClient` reformatted a `JsonPayload`, quoted XML and returned binary results as base64. Numbers before the
  type property of a polymorphic value changed from `1e3` to `1E+3`.
- **Cause.** The client converted payloads through a tree and ignored `result_encoding`. Jackson buffers tokens through
  `getNumberValueDeferred`, which `ExactNumberParser` did not override.
- **Fix.** The client embeds the validated bytes of an input, and cuts the bytes of a result out of the status document. The
  parser overrides that method too.
- **Test.** `ClientPayloadTest`, `JsonCodecTest.preservesNumbersThatPrecedeATypeProperty`.
- **Cost.** None.
- **Limits.** An input is part of a JSON request, so it must be JSON and loses the whitespace around it.
