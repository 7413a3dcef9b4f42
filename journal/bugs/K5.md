# K5: Restored copies of all servers repeated effects

An audit restored copies of three stopped servers an hour later. The cluster resumed in silence, and sent an applied capture again.

**Cause.** Nothing on the disks tells a restore from a power loss.

**Fix.** A voter that rejoins while fewer than two peers have joined makes every voter save the current term. The first leader after that term
compares the age of the last entry with 10 minutes. If the log is older, it journals a suspected loss before any other command. An accepted loss of
[two disks](K4.md) takes the same path at any age.

**Test.** `DataLossTest`, `DataLossRecoveryTest` and `RejoinTest.informsRunningVoterOfPossibleLossAfterTwoOthersReboot`.

**Cost.** After two regions were rebooted during an outage of over 10 minutes, calls that are unsafe to repeat wait for `baton cluster confirm-disks`.
The entry has log format 4, at which a replica of an older release stops.

In the lost writes a surviving task may have sent any of its remaining effects. So each gets one uncertain attempt that dates from the last surviving
entry, and the rules for unknown outcomes resend, query or list it. The confirmation removes that attempt. Timeouts wait for the decision, and owner
epochs skip 2^24.

Copies that are restored within 10 minutes of their last entry still pass as a power loss, from which the cluster must recover by itself
(`DataLossTest.repeatsNoEffectAfterRestoreOfRecentBackup` is expected to fail). A task that
started in the lost writes is unknown, so a repeated start runs it again.

No rule can close that case. Take a power loss of all three servers at time T, and a restart at T plus 5 minutes. Now let the servers instead run on
from T, be copied at T by volume snapshots, and be restored and started at T plus 5 minutes. Every disk, marker, clock and message is the same. The
first must resume without an operator, so the second does. A shorter limit only moves the boundary, and a limit of 0 needs an operator after every power loss.
