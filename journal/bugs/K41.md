# K41: An old group formed again after two lost disks

An audit of replica moves found it. One voter missed a move, and the removed voter and another lost their disks. The three formed the old group and
overwrote committed entries.

**Cause.** No remaining log named the new voter, and two empty logs counted as answers.

**Fix.** The rule of [K4](K4.md) makes both wait. They keep querying, so they join without an operator once the membership names the new voter.

**Test.** `RejoinTest.formsNoOldGroupAfterRemovedVoterAndAnotherLoseTheirDisks`, which fails once that rule is disabled.

**Cost.** None beyond that of K4.
