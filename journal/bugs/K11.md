# K11: The examples saved unfinished payments as successes

- **Found by:** an earlier review.
- **Symptom:** `RedirectShopper`, `requires_action` and similar replies succeeded. Adyen's `/payments/details` got a `reference` that its schema forbids. A Rapid booking succeeded by its first room.
- **Cause:** The files listed failures and left the rest to the default.
- **Fix:** They list successes and end with an `unknown` rule. `adyen-details.yaml` sends the key only as a header. Rapid's rules check each room, and its 202 is `accepted` by default.
- **Tests:** `DocumentedProvidersTest`, against simulations only.
- **Cost:** Each further operation needs a rule.
