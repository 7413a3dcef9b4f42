# Expedia Rapid, for creating bookings. Use a second provider entry, without idempotency_key and
# status_query, for cancellations.
base_url: https://api.ean.com
request_timeout: 90s
headers: {Accept: application/json, Accept-Encoding: gzip}
plugin:
  jar_file: "${RAPID_PLUGIN_JAR}"
  class_name: RapidSignature
  settings:
    api_key: "${RAPID_API_KEY}"
    shared_secret: "${RAPID_SHARED_SECRET}"
    default_customer_ip: "${RAPID_DEFAULT_CUSTOMER_IP}"
idempotency_key: {json_pointer: /affiliate_reference_id}
# There is no deduplication entry. Rapid rejects a repeated reference, but the documents checked
# state neither a retention nor a guarantee for concurrent requests.
status_query:
  path: "/v3/itineraries?affiliate_reference_id={key}&email=${RAPID_BOOKING_EMAIL}"
  max_per_second: 10
  rules:
    - when: {status_codes: [200], json: {/0/rooms/0/status: booked}}
      state: succeeded
      result_pointer: /0
    - when: {status_codes: [200], json: {/0/itinerary_id: "*"}}
      state: in_progress
    - when: {status_codes: [200], json: {"": "[]"}}
      state: not_found
response_rules:
  # The booking exists, and the status query retrieves it.
  - when: {status_codes: [400], body_contains: duplicate_itinerary}
    outcome: accepted
  - when: {status_codes: [409], json: {/type: price_mismatch}}
    outcome: declined
