# A removed server's replicas are not rebuilt on the previous release (open)

**Found by** the storage tester.

**How it showed.** With one server still on 866e7f8, removing a dead server of its region planned no move for 70 s.

**Cause.** Since [N4](N4.md), `MoveCoordinator` requires a server to report its region, and 866e7f8 reports none.

**Fix.** None yet. Accepting an empty region is the likely fix.

**Test.** None yet.
