# The Stripe example saved an applied update as declined

- **Found by** the client and gateway tester, against a mock.
- **Symptom.** An update of a failed refund's metadata returned 200 with the refund's earlier status, and the step was `declined`. So was one of a canceled PaymentIntent.
- **Cause.** The rules that decline by `status` matched every path.
- **Fix.** An update of a PaymentIntent, a SetupIntent or a refund is unknown unless its status is a success, like any reply without a rule.
- **Test.** The rows for these paths in `DocumentedProvidersTest`, which failed first.
- **Cost.** A task that updates such an object needs a rule of its own. An update of a pending object is listed at once instead of being `accepted`.
- **Also.** The page did not say that a webhook receiver needs a `viewer` token to read a task's status. It does now.
