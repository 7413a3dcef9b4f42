# T-stripe-cancellation: the Stripe example saved an applied cancellation as declined

- **Found by** the client tester, against a mock.
- **Symptom.** Cancelling an issued card or a Treasury payment returned 200 with `"status": "canceled"`. The step was `declined`, and the task failed.
- **Cause.** In `stripe.yaml`, the rules for cancellations matched only `/v1/*/*/cancel`, and the rule that declines `canceled` matched every object.
- **Fix.** `/v1/*/*/*/cancel` is a cancellation too. `canceled` is a decline only for a PaymentIntent, a SetupIntent or a refund. For another object it is unknown, like any reply without a rule.
- **Test.** The rows for these paths in `DocumentedProvidersTest`, which failed first.
- **Cost.** A task that cancels an issued card needs a rule of its own.
