# W12: three dead ends after a change of the network

## A machine behind NAT was stranded

`levee hosts apply` removed the control machines while a storage machine was away. That machine knew no others to dial, and the command never called through removed ones.

Now no control machine is taken off the list while a wanted machine that only dials is silent. Their processes still move, and the command says to leave them running. It also calls through a first control machine that has since lost the role.
The cost is that such a machine stays listed, even if it is dead, until the absent one answers or is off the list. If every control machine that it knows is lost or has a new address, it still needs its share by hand.

`TestAMachineThatOnlyDialsIsReachedAfterTheControlMachinesWereReplacedInItsAbsence` shows it.

## A replica that was added again never started

It had heard of its removal before its supervisor had, and stopped itself. The supervisor took that for a stop that an operator had ordered. It now starts a process that stopped for its removal, once a plan has it again.

`TestAReplicaThatStoppedForItsRemovalStartsWhenItIsAddedAgain` shows it.

## An old `network.json` dropped added nodes

The supervisor went by that file alone, though the runbook says to take a damaged one from a backup. It now brings the file up to the root's revisions that its processes have kept, for growth and for moves.
A machine with only radio and sensors processes keeps none. There, sensors whose keys know of more growth than the file refuse to start, and say why.

`TestAnOldManifestCatchesUpWithTheRevisionsBesideIt` and `TestGrowthThatIsKilledIsInForceOrNowhere` show it.
