# After a restart in a wide outage, the one node that was left was ignored

**How it showed.** All storage nodes but one had lost their backhaul, and the control processes restarted. They called that node down, and its flood raised no alarm until a second node returned. A model tester of the core found it, on real processes.

**Cause.** A process that has started trusts no node until two have told it their revisions, or a control process that is past that. With one node, none ever was.

**Fix.** Both parts begin once a process has heard one node, and no second, for 15 s. That outlasts the nodes' return after a power cut, so a thief gains nothing by calling first.

- A process that has kept its disk counts another control process as the second peer. That is as good a witness as a node, which may have been away too. If the network has no other, every confirmed revision is on its own disk.
- A process on a new disk, or whose peers are dead, still keeps none of the node's batches and serves it nothing. It takes the alarming readings in them as carried digests, and compares clocks with the node. Without that its date stayed at the last report on its disk, and the digests lay in its future.

**Not chosen.** To trust the node after the wait in any case would let a thief from long ago feed a new disk.

**Cost.** A thief is believed if it is the only node in reach, and every control process in reach has missed its rekey. So it was already by a process that had not restarted. No part is available with one node. In the second case only rules that carried bands can meet raise an alarm, as in any outage.

Nothing in reach tells that node from an honest one, so only ignoring both would end this, and that is the bug above. `TestKnownIssueARekeyedNodeIsBelievedByReplicasThatReachNobodyWhoKnows` shows it.

**Tests.** `TestTheOneNodeThatIsLeftRaisesItsFloodAfterTheControlCenterHasStarted` and `TestAControlProcessStandsInForASecondNodeOnlyAfterAWait`.
