# Adyen Checkout API. Adyen does not compare keys between its regional endpoints, so every Baton
# region uses this one URL.
base_url: "https://${ADYEN_URL_PREFIX}-checkout-live.adyenpayments.com/checkout/v71"
headers: {X-API-Key: "${ADYEN_API_KEY}"}
# Webhooks return the reference as merchantReference, which identifies the effect.
# Operations whose schema has no reference need an entry such as adyen-details.yaml.
idempotency_key: {header: Idempotency-Key, json_pointer: /reference}
deduplication: {retention: 168h, methods: [POST]}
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

  # Adyen asks for a resend: by a header, while another request with this key is in progress (704),
  # or while its key store is unavailable (703).
  - {when: {status_codes: [400, 403, 404, 409, 422, 500, 503], headers: {Transient-Error: "true"}}, outcome: unknown}
  - {when: {status_codes: [409, 422], json: {/errorCode: "704"}}, outcome: unknown}
  - {when: {status_codes: [503], json: {/errorCode: "703"}}, outcome: unknown}
  # Adyen has rejected the request. A resend would charge once the cause is fixed, also after a cancellation.
  - {when: {status_codes: [403]}, outcome: declined}
  - {when: {status_codes: [500], json: {/errorType: validation}}, outcome: declined}
  - {when: {status_codes: [500], json: {/errorType: security}}, outcome: declined}
  - {when: {status_codes: [500], json: {/errorType: configuration}}, outcome: declined}
  # Its other errors must not be retried.
  - {when: {status_codes: [409, 500, 503], json: {/errorType: "*"}}, outcome: unknown_without_resend}
  # A reply that is not listed above is no success, and a resend would get the same one.
  - {method: POST, when: {status_codes: [200, 201, 204]}, outcome: unknown_without_resend}
