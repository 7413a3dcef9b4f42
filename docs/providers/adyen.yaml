# Adyen Checkout API. Adyen does not compare keys between its regional endpoints, so every Baton
# region uses this one URL.
base_url: "https://${ADYEN_URL_PREFIX}-checkout-live.adyenpayments.com/checkout/v71"
headers: {X-API-Key: "${ADYEN_API_KEY}"}
# Webhooks return the reference as merchantReference, which identifies the effect.
idempotency_key: {header: Idempotency-Key, json_pointer: /reference}
deduplication:
  retention: 168h
  stored_status_codes: []
response_rules:
  # Another request with this key is in progress.
  - when: {status_codes: [409, 422], json: {/errorCode: "704"}}
    outcome: unknown
  - when: {status_codes: [200], json: {/resultCode: Refused}}
    outcome: declined_stored
  - when: {status_codes: [200], json: {/resultCode: Cancelled}}
    outcome: declined_stored
  - when: {status_codes: [200], json: {/resultCode: Error}}
    outcome: declined_stored
  - when: {status_codes: [200], json: {/resultCode: Pending}}
    outcome: accepted
  - when: {status_codes: [200], json: {/resultCode: Received}}
    outcome: accepted
  # Captures, cancellations and refunds.
  - method: POST
    path: /payments/*/*
    when: {status_codes: [201], json: {/status: received}}
    outcome: accepted
