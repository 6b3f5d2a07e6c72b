# A wiped replica takes a token that only its dead twin knows to be revoked

**How it shows.** In the recorder's drill `lost-confirmation`, with seed 7401, both replicas confirmed a revocation while storage was out. One was killed, the other wiped, and storage came back. The token was answered for 38 s, until the first was back. The model that ran the check of the promises traced it.

**Cause.** Two control disks confirm a revision in an outage, so storage never had it. The wiped process marks its operator log, but not its rules, settings or tokens, and takes storage's word that it has every revision.

**Not fixed, and nothing has been tried.** No disk in reach has the revocation, so the process cannot know which token to refuse. To refuse them all would stop every query after two failures. It can at least mark those replies, and keep what only an operator may read.

**Test.** `TestKnownIssueAWipedReplicaTakesATokenThatOnlyItsDeadTwinKnowsToBeRevoked`.
