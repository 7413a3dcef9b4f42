# K13: stubs corrupted bodies that are not JSON

- **Found by** a reviewer of the release.
- **Symptom.** `succeedWith` quoted XML, turned bytes into base64 and mapped a `ProviderReply` as a record.
- **Cause.** Every body went through Jackson.
- **Fix.** A `byte[]`, a `ByteString` and a `ProviderReply` reach the task unchanged. A lone `String` is still a JSON string, so
  XML takes `succeedWith(contentType, text)`.
- **Test.** `StubReplyTest`.
- **Cost.** None.
