# Stripe API v1. Tasks send form bodies.
base_url: https://api.stripe.com
request_timeout: 80s
headers: {Authorization: "Bearer ${STRIPE_API_KEY}"}
# The default limit of one endpoint. A live account's overall limit is 100.
max_calls_per_second: 25
deduplication:
  retention: 24h
  replay_header: Idempotent-Replayed
response_rules:
  # The key was used with other parameters, so some request with this key may have been applied.
  - when: {status_codes: [400], json: {/error/type: idempotency_error}}
    outcome: unknown
