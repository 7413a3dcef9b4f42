# K36: Prometheus's token read every payload

**Found by** the design reviewer.

**How it showed.** monitoring.md gave Prometheus a `viewer` token, which also reads inputs, requests and replies.

**Cause.** No role could read `/metrics` alone.

**Fix.** The role `metrics` can, and `cluster init` creates a token for it.

**Test.** `AuthorizationTest` tries the role on every route.

**Cost.** An existing cluster needs a new token, after all its servers are upgraded.
