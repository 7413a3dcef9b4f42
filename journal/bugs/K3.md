# K3: two compensations had one name, and a refund applied twice

- **Found by** the promise auditor.
- **Symptom.** With steps `seat` and `seat#2`, a retry and a worker kill sent one refund twice.
- **Cause.** `compensate:seat#2` named both the retry for `seat` and the first attempt for `seat#2`. The replay's map by name lost
  one of them, and sent it again under a new key.
- **Fix.** A compensation records the effect that it reverses in `compensated_step_name`, and takes the next free number. In a
  history without that field the link follows from the order, because a failed attempt was followed only by its own retry.
- **Test.** `CompensationNameTest`, and `UnlinkedCompensationTest` for histories without the field. `ReplayPropertyTest` uses such
  names in random programs.
- **Cost.** One name in each compensation step.
- **Rejected.** Escaping `#` would rename the steps of live tasks. Refusing it would break the names that `awaitSignal` generates.
