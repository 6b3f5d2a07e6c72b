# L11: the lost network's settings came back after a restore

**How it showed.** One `levee hosts apply` from the lost network's directory wrote its short retention into the restored machines.

**Cause.** A machine installed a share of any era. The lost root also took in the restore, and so passed for the restored one, while its `network.json` kept the void amendments. A survivor kept them likewise.

**Fix.** The checks of [L9](l09-practice-copy-takes-the-network.md) run both ways for shares and for the root. A machine's era is that of its share, or the later one that its storage nodes have joined.
A directory that learns of a later era than its own goes back to the first plan, and takes the amendments that stand from there.

**Cost.** After a restore, every copy of the old authority's directory must be replaced.

**Tests.** `TestAMachineTakesAShareOnlyFromItsOwnEra`, `TestASurvivorThatHasJoinedLeavesTheLostNetworksPlanAndRootBehind`.

**An independent try** had the lost network move processes, and take operators' actions, after its backup. Both still bound the restored one: see [moves](x-lost-networks-moves.md) and [actions](x-lost-networks-actions.md).
