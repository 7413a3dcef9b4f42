# Adyen Checkout API. Adyen does not compare keys between its regional endpoints, so every Baton
# region uses this one URL.
base_url: "https://${ADYEN_URL_PREFIX}-checkout-live.adyenpayments.com/checkout/v71"
headers: {X-API-Key: "${ADYEN_API_KEY}"}
# Webhooks return the reference as merchantReference, which identifies the effect.
# Operations whose schema has no reference need an entry such as adyen-details.yaml.
idempotency_key: {header: Idempotency-Key, json_pointer: /reference}
deduplication: {retention: 168h}
response_rules:
  # The successes. Add a rule for each other operation that your tasks call.
  - {when: {status_codes: [200], json: {/resultCode: Authorised}}, outcome: succeeded}
  - {path: /orders, when: {status_codes: [200], json: {/resultCode: Success}}, outcome: succeeded}

  - {when: {status_codes: [200], json: {/resultCode: Refused}}, outcome: declined_stored}
  - {when: {status_codes: [200], json: {/resultCode: Cancelled}}, outcome: declined_stored}
  - {when: {status_codes: [200], json: {/resultCode: Error}}, outcome: declined_stored}

  # The amount is not authorised yet, or not in full. A webhook supplies the outcome.
  - {when: {status_codes: [200], json: {/resultCode: Pending}}, outcome: accepted}
  - {when: {status_codes: [200], json: {/resultCode: Received}}, outcome: accepted}
  - {when: {status_codes: [200], json: {/resultCode: RedirectShopper}}, outcome: accepted}
  - {when: {status_codes: [200], json: {/resultCode: IdentifyShopper}}, outcome: accepted}
  - {when: {status_codes: [200], json: {/resultCode: ChallengeShopper}}, outcome: accepted}
  - {when: {status_codes: [200], json: {/resultCode: PresentToShopper}}, outcome: accepted}
  - {when: {status_codes: [200], json: {/resultCode: PartiallyAuthorised}}, outcome: accepted}
  # Captures, cancellations, refunds, reversals and amount updates.
  - {when: {status_codes: [201], json: {/status: received}}, outcome: accepted}

  # Another request with this key is in progress.
  - {when: {status_codes: [409, 422], json: {/errorCode: "704"}}, outcome: unknown}
  # A reply that is not listed above is no success.
  - {method: POST, when: {status_codes: [200, 201, 204]}, outcome: unknown}
