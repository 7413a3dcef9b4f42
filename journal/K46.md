# K46: a call can arrive long after its last check

- **Found by:** the history checker, in a fault scenario.
- **Symptom:** a call reached the provider 13.7 s after a takeover. After an operator's `not_applied`, such a call is a second booking.
- **Cause:** a process can pause between its permit check and the socket write, and TCP can retransmit.
- **Status:** open. No check in the sender can be atomic with the arrival, so only the provider can refuse the call, by `Baton-Owner-Epoch`.
  If the sender survives, its report lists the effect as conflicted.
- **Test:** `EffectListingTest.savesNoNotAppliedWhileAnAttemptCanStillArrive`, which is expected to fail.
- **Rejected:** refusing `not_applied` until the sender has reported, because the effects of a destroyed machine could then never be resolved.
