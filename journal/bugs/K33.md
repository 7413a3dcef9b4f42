# K33: nothing reported the tasks that need an operator

**Found by** a trial as a new user.

**How it showed.** `cluster status` said `healthy`, and no alert fired, while tasks were suspended, a compensation had failed or effects conflicted.

**Cause.** A shard counted only live tasks and unresolved effects.

**Fix.** A shard's summary counts those too. `/v1/providers`, `/metrics`, three alerts and the text of `cluster status` show them.

**Rejected.** A failing exit code: a rolling restart waits for it, and one suspended task must not hold that up.

**Test.** `ShardSummaryTest` and `ClientCommandsTest.clusterStatusNamesWhatNeedsAnOperator`.

**Cost.** Each summary query visits the shard's live tasks and scans its conflicts.

## Certificates

Nothing reported a certificate that was about to expire either. Each server now exports the expiry of its own chain, its authority and each
provider's client certificate, and `BatonCertificateExpiring` fires 30 days ahead. The dates come from the checks that a reload already runs,
so no further read can fail, and tokens are still applied first. A refused reload keeps the dates of the certificates that stay in use.

**Test.** `CertificateExpiryTest`. No test evaluates the alert rule.

**`cluster status`.** It first lacked the warning. Each server's status now carries its expiries, `/v1/cluster` shows them, and the command names those within 30 days
without changing its exit code. The tests are `CertificateExpiryTest.listsExpiriesInClusterDocument` and `ClientCommandsTest.clusterStatusWarnsAboutExpiringCertificate`.
