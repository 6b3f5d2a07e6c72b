# After a repeated rekey, the runbook left the node's survivor locked out

**How it showed.** A node was rekeyed after the backup, and only its clean machine survived. The restore runbook repeats the rekey, and then starts the survivor as it is. It stayed `down`, and its 126 readings away. A model tester of the operator's tools found it, on real processes.

**Cause.** A rekey in the restored network refuses every certificate of the lost one. It must, since the backup cannot know which of those were stolen. The runbook had no step for that, and `hosts apply` named none.

**Fix.** The survivor gets its new share over its old directory, which keeps its stores. The runbook and the refusal now say so.

**Cost.** One step by hand.

**Test.** `TestASurvivorWhoseNodeHasBeenRekeyedAgainJoinsWithItsNewShare`, on real processes.
