# Stripe API v1. Tasks send form bodies.
base_url: https://api.stripe.com
request_timeout: 80s
headers: {Authorization: "Bearer ${STRIPE_API_KEY}"}
# The default limit of one endpoint. A live account's overall limit is 100.
max_calls_per_second: 25
deduplication:
  retention: 24h
  # Stripe ignores the key of a DELETE, so a repetition can delete a newer object.
  methods: [POST]
  replay_header: Idempotent-Replayed
  # A 402 comes from a request that began to execute, so Stripe caches it.
  stored_status_codes: [402]
response_rules:
  # Stripe's own advice on a retry comes first.
  - {when: {status_codes: [400, 402, 403, 404, 409, 424, 500, 502, 503, 504], headers: {Stripe-Should-Retry: "true"}}, outcome: unknown}
  - {when: {status_codes: [409, 500, 502, 503, 504], headers: {Stripe-Should-Retry: "false"}}, outcome: unknown_without_resend}
  - {when: {status_codes: [429], headers: {Stripe-Should-Retry: "false"}}, outcome: declined}
  # A cached error never changes.
  - {when: {status_codes: [409, 500, 502, 503, 504], headers: {Idempotent-Replayed: "true"}}, outcome: unknown_without_resend}
  # The API key lacks a permission. A resend would charge once it is granted, also after a cancellation.
  - {when: {status_codes: [403]}, outcome: declined}

  # A cancellation succeeds only if the object is canceled.
  - {method: POST, path: /v1/*/*/cancel, when: {status_codes: [200], json: {/status: canceled}}, outcome: succeeded}
  - {method: POST, path: /v1/*/*/cancel, when: {status_codes: [200]}, outcome: unknown_without_resend}
  - {method: POST, path: /v1/*/*/*/cancel, when: {status_codes: [200], json: {/status: canceled}}, outcome: succeeded}
  - {method: POST, path: /v1/*/*/*/cancel, when: {status_codes: [200]}, outcome: unknown_without_resend}

  # The successes. Add a rule for each other object that your tasks create or change.
  - {method: POST, when: {status_codes: [200], json: {/status: succeeded}}, outcome: succeeded}
  - {method: POST, when: {status_codes: [200], json: {/status: requires_capture}}, outcome: succeeded}
  - {method: POST, when: {status_codes: [200], json: {/object: customer}}, outcome: succeeded}

  # An update returns the status that its object already had.
  - {method: POST, path: /v1/payment_intents/*, when: {status_codes: [200]}, outcome: unknown_without_resend}
  - {method: POST, path: /v1/setup_intents/*, when: {status_codes: [200]}, outcome: unknown_without_resend}
  - {method: POST, path: /v1/refunds/*, when: {status_codes: [200]}, outcome: unknown_without_resend}

  - {method: POST, when: {status_codes: [200], json: {/status: failed}}, outcome: declined_stored}
  # For other objects, such as an issued card, canceled can be the status that the request sets.
  - {method: POST, when: {status_codes: [200], json: {/object: payment_intent, /status: canceled}}, outcome: declined_stored}
  - {method: POST, when: {status_codes: [200], json: {/object: setup_intent, /status: canceled}}, outcome: declined_stored}
  - {method: POST, when: {status_codes: [200], json: {/object: refund, /status: canceled}}, outcome: declined_stored}
  - method: POST
    when: {status_codes: [200], json: {/status: requires_payment_method, /last_payment_error: "*"}}
    outcome: declined_stored

  # No money has moved yet. A webhook supplies the outcome.
  - {method: POST, when: {status_codes: [200], json: {/status: requires_payment_method}}, outcome: accepted}
  - {method: POST, when: {status_codes: [200], json: {/status: requires_confirmation}}, outcome: accepted}
  - {method: POST, when: {status_codes: [200], json: {/status: requires_action}}, outcome: accepted}
  - {method: POST, when: {status_codes: [200], json: {/status: processing}}, outcome: accepted}
  - {method: POST, when: {status_codes: [200], json: {/status: pending}}, outcome: accepted}

  # The key was used with other parameters, so some request with this key may have been applied.
  - {when: {status_codes: [400], json: {/error/type: idempotency_error}}, outcome: unknown_without_resend}
  # A reply that is not listed above is no success, and a resend would get the same one.
  - {method: POST, when: {status_codes: [200, 201, 204]}, outcome: unknown_without_resend}
