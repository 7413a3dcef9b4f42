# SendGrid Mail Send. It does not deduplicate, so an email with an unknown outcome is never resent.
base_url: https://api.sendgrid.com
headers: {Authorization: "Bearer ${SENDGRID_API_KEY}"}
# The Event Webhook returns custom_args, which identifies the effect.
idempotency_key: {json_pointer: /custom_args/effect_key}
response_rules:
  # The email is queued, which is the only success of Mail Send.
  - when: {status_codes: [202]}
    outcome: succeeded
  - when: {status_codes: [403], json: {/errors: "*"}}
    outcome: declined
  # A reply that is not listed above is no success.
  - method: POST
    when: {status_codes: [200, 201, 204]}
    outcome: unknown
