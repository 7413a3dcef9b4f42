# A replaced machine returned with its marker, and acknowledged writes were lost

- **Status:** open. `ReturnedDiskTest.formsNoQuorumWithReplacedMachineWhoseOnlyPeerHasMissedWrites` is expected to fail.
- **Found by:** the [review of the lineage](../lineage.md#independent-review-of-dated-branches), on real servers.
- **Sequence:** an empty machine replaces a1 under the same name. It acknowledges writes with b1 while c1 is down. Then it and b1 stop, and the old machine returns without a reboot.
  It forms a quorum with c1. In the run, 14 acknowledged starts were gone and 14 calls were repeated.
- **Cause:** a marker shows that its disk was not rolled back, but not that no other disk has served under that name. No loss was accepted, so there is no branch that could show it.
- **Proposed fix,** outside the core and untested: the handshake carries a random ID of the marker. A peer saves each node's earlier IDs before it accepts a new one, and refuses a connection with an earlier one.
  The new machine needs both peers to join, so both know. A process that never stopped must connect again too. The refused server should then rejoin as after a reboot. Relayed messages need the same check.
