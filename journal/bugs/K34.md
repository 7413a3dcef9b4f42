# K34: two unexplained results of fault tests

**Found by** the promise auditor, with two scenarios that are not in `scenarios/`. Each ran twice more on 8 cores at 19396fa.

**A takeover of 68 s after an outage beyond the key retention.** It repeated: 68.29 and 68.16 s, with 5.2% and 0.1% steal time. It is no takeover.
A call is overdue until it arrives. 182 calls had a saved permit but never arrived, and after the key retention they must be listed instead of resent.
They stayed overdue until the run ended, 68 s after the last heal. Other calls resumed 28 s after that heal, which includes the start of six JVMs.

**Effects that were listed without exposure, as one isolation followed another.** One run passed, and the other listed 13. In the two that were examined,
region c had the reply at 9.3 s. Region a had returned at 9.06 s and b was isolated at 9.11 s, with round trips of 500 ms, and no provider got a call
until c was isolated at 13.2 s. So c had committed nothing meanwhile, the outcomes were lost with it, and the listing was right.
The checker counts a call as exposed only within 1 s of its region's fault. Every call was applied once.

That run also had one task whose call waited for 13.7 s. The scenario allows two connections for each server, and region a led most shards.

**Fix.** None: neither result shows a broken promise. The checker stays as strict as it was.
