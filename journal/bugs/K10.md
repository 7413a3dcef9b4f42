# K10: A stored reply had another outcome than the direct reply

- **Found by:** an earlier review.
- **Symptom:** Declines were saved as successes if a status query returned the body as a string or omitted it, or if a plug-in read the path.
- **Cause:** The stored reply was classified as if it were whole.
- **Fix:** It settles an effect only if every direct reply that could have been stored in that form has the same outcome. Plug-ins get partial replies through `classifyPartialResponse`, which is unknown by default.
- **Tests:** `StoredReplyPropertyTest` compares both routes for 300 seeded rule lists, 40 replies each and six plug-in choices. All six failed before.
- **Cost:** More status queries settle nothing. Existing classifier plug-ins must override the new method to settle stored replies.
