# A rule with `False` never matched

- **Found by:** the tester of the clients.
- **Symptom:** Under the decline rule `json: {/success: False}`, the reply `{"success": false}` succeeded.
- **Cause:** The configuration keeps each scalar's text, which was compared with `false`.
- **Fix:** A JSON boolean matches every YAML spelling of its value.
- **Tests:** `ReplyClassificationTest.matchesEverySpellingOfYamlBoolean`.
- **Cost:** None.
