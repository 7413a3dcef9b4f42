# K57: an eviction test failed now and then

- **Found by** CI. The load tester found the cause.
- **Symptom.** `ResumableCodeTest.doesNotResumeAfterItsEviction`, now `ExecutionThreadTest.endsAfterItsEviction`, failed in 5 of 32 runs on shared cores.
- **Cause.** The test started two tasks at once and expected the first to be evicted. The cache ranks them by the start of their
  sleeps, which depended on the order of their threads. The product was right in both cases.
- **Fix.** The test waits until the first task has blocked before it starts the second. Maintenance also runs an hour ahead instead
  of a minute, so that both sleeps are far past their end. The assertions are unchanged.
- **Cost.** None.
