# A subregion that was added again after the survivors had joined never got its copies

**How it showed.** A model tester of the operator's tools restored a network that had grown and sealed since its backup, started the survivors, and then grew it again. The added subregions stayed at one or two copies, and sealing stopped in and beside them.

**Cause.** A survivor fitted its copies for the new era once, under the backup's plan. Its copies of the added subregions' logs were not in that plan, so the growth opened them with the lost network's horizons.

**Fix.** A node records which subregions' copies it has fitted, and fits any other when it first opens it.

**Cost.** A storage node's store has the key `Fitted`, in a restored network.

**Test.** `TestASubregionThatIsAddedAgainAfterTheSurvivorsHaveJoinedGetsItsCopies`.
