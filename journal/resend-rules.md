# Which unknown effects are resent

## Deduplication is declared by method

Stripe ignores the key of a `DELETE`. With version 0.1.0's example, a resend deleted a discount that the customer had received in the meantime.

| Default of `deduplication.methods` | Assessment |
|---|---|
| All methods, or those that HTTP calls idempotent | The defect. Idempotence says nothing about changes between two attempts. |
| `POST` and `PATCH`, as in the IETF's draft of `Idempotency-Key` | Stripe and Adyen document only `POST`. |
| **`POST`** | Chosen. A missing method costs a listed effect, and a wrong one a repeated effect. |

The leader decides on a resend without reading the request, also after a crash that left no report. So the open step's record holds the method, unless it is `POST`.
A call that was scheduled before format 7 has none, and keeps the rule of its release.

The gateway's two uses of deduplication follow the method too: a connection carries at most 128 calls that cannot be resent, and a connect timeout does not abandon them.

## A provider's statement on retries

| Option | Assessment |
|---|---|
| A setting that names a header with `true` or `false` | It fits Stripe. Adyen also speaks by the header's absence and by error codes. |
| Stop resending after any reply with the replay header | A provider can set that header on an "in progress" reply. |
| **The outcome `unknown_without_resend`, for the existing rules** | Chosen. Its report sets the effect's resend window to zero, so every later leader obeys it. |

"Retry" does not say that the attempt had no effect, so it gives `unknown` and never `not_applied`. A reply whose body a rule cannot read stays plain `unknown`, so that a resend fetches it again.

## The payment examples

Both left a 403 unknown. It was resent until the key got its permission, and a booking that had been cancelled was then charged. Both providers document a 403 as a refusal, so it is now a decline.
The default for other providers stays unknown, because a firewall can also replace the reply to an applied request by a 403.

Stripe's rules were checked against its page on advanced error handling. Adyen's were checked against excerpts of its idempotency page, a third party's summary of its page on status codes,
and integrators' code. That summary says that an `internal` error is not stored either, but the example leaves it unknown. No live account was used.

## Tests

`ResendRulesTest`, and `DocumentedProvidersTest.followsProvidersStatementOnRetries` and `classifiesPublishedReply`, failed before the rules existed.
