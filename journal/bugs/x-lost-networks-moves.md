# The lost network's moves bound the restored one

**How it showed.** Both on real processes, after a move that the backup lacked.

- The lost network had moved storage 1 to a new machine, which survived. Once that had called, the restored storage 1 was locked out, and its subregion stayed `unavailable` after the survivor was switched off.
- The lost network had moved control 1. A survivor joined through control 0, but never linked to the restored control 1, and was down whenever control 0 was.

**Cause.** A move raises a certificate's generation, and meeting a certificate locks out the earlier ones for as long as a process runs. The survivor also kept the lost network's addresses.

**Fix.**

- A storage node's certificate from before the era outranks another only while it is linked. So the survivor hands over its readings, and the restored node takes its place when it goes. Rekeys still lock out for good, through the revisions.
- A restored control process's certificate for links has the era as its generation, which is above all that the lost network gave out.
- A survivor's processes restart when `levee hosts apply` brings the restored share, and its manifest enters the era in no other way.

**Cost.** After a survivor has joined, `levee hosts apply` is one more step of the runbook.

**Tests.** `TestASurvivorsCertificateOutranksTheRestoredNodesOnlyWhileItIsThere`, `TestARestoredNodeTakesOverFromTheSurvivorThatItHadMovedTo`, `TestASurvivorFindsTheControlProcessThatTheLostNetworkHadMoved`, `TestASurvivorThatRefusesTheLostNetworksOldControlCertificatesTakesTheRestoredOnes`.

**Who found it.** A model that tried to break the fix of L11 found it.
