# Expedia Rapid, for creating bookings. Use a second provider entry, without idempotency_key and
# status_query, for cancellations, whose 202 is then accepted and not a success.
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
    # An itinerary has up to eight rooms, each of which must be booked.
    - {when: {status_codes: [200], json: {/0/rooms/1/status: pending}}, state: in_progress}
    - {when: {status_codes: [200], json: {/0/rooms/1/status: canceled}}, state: in_progress}
    - {when: {status_codes: [200], json: {/0/rooms/2/status: pending}}, state: in_progress}
    - {when: {status_codes: [200], json: {/0/rooms/2/status: canceled}}, state: in_progress}
    - {when: {status_codes: [200], json: {/0/rooms/3/status: pending}}, state: in_progress}
    - {when: {status_codes: [200], json: {/0/rooms/3/status: canceled}}, state: in_progress}
    - {when: {status_codes: [200], json: {/0/rooms/4/status: pending}}, state: in_progress}
    - {when: {status_codes: [200], json: {/0/rooms/4/status: canceled}}, state: in_progress}
    - {when: {status_codes: [200], json: {/0/rooms/5/status: pending}}, state: in_progress}
    - {when: {status_codes: [200], json: {/0/rooms/5/status: canceled}}, state: in_progress}
    - {when: {status_codes: [200], json: {/0/rooms/6/status: pending}}, state: in_progress}
    - {when: {status_codes: [200], json: {/0/rooms/6/status: canceled}}, state: in_progress}
    - {when: {status_codes: [200], json: {/0/rooms/7/status: pending}}, state: in_progress}
    - {when: {status_codes: [200], json: {/0/rooms/7/status: canceled}}, state: in_progress}
    - when: {status_codes: [200], json: {/0/rooms/0/status: booked}}
      state: succeeded
      result_pointer: /0
    - when: {status_codes: [200], json: {/0/itinerary_id: "*"}}
      state: in_progress
    - when: {status_codes: [200], json: {"": "[]"}}
      state: not_found
response_rules:
  # The traveler must pass a payment challenge before the rooms are booked.
  - when: {status_codes: [201], json: {/encoded_challenge_config: "*"}}
    outcome: accepted
  - when: {status_codes: [201], json: {/itinerary_id: "*"}}
    outcome: succeeded
  # The booking exists, and the status query retrieves it.
  - when: {status_codes: [400], body_contains: duplicate_itinerary}
    outcome: accepted
  - when: {status_codes: [409], json: {/type: price_mismatch}}
    outcome: declined
  # A reply that is not listed above is no success.
  - method: POST
    when: {status_codes: [200, 201, 204]}
    outcome: unknown
