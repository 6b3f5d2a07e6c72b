# L9: a copy restored for practice took over the real network

**How it showed.** `levee hosts apply` in the copy called the real machines, moved their processes away and deleted all 8 stores. Merely starting the copy's shares made real subregions `unavailable`.

**Cause.** A restore keeps the certificates, tokens and addresses. Only a control process's revisions looked at the era, and `apply` told the machines before it asked the control center.

**Fix.** Every way in names its era.

| Way in | Refused |
|---|---|
| A link, in the TLS handshake | A later era, before it displaces a link or raises a generation. Between control processes, an earlier one too |
| The API, in the header `Levee-Era`, which the Go client takes from `cluster.json` | A later era, with 412 |
| A machine's share | Any other era than the machine's |
| The root's commands | They ask the control center first, and sign nothing if that is of another era |

New certificates at each restore would have shut out survivors, which may have the only copy of a reading.

**Cost.** `network.json` and `cluster.json` of a restored network have an `era`. A surviving machine that runs a radio needs its restored share. `curl` with the copy's token and the real address still reaches the real network.

**Tests.** `TestACopyRestoredForPracticeCannotTouchTheRealNetwork`, `TestOnlyAStorageNodeOfAnEarlierEraIsLetInAcrossARestore`, `TestAMachineTakesAShareOnlyFromItsOwnEra`.

**An independent try** went through every port that a copy can dial, and found two more ways in.

- The `cluster.json` that a supervisor writes had no era, on one machine or in a share. A copy's `levee sensors retire` was carried out by the real network. It has one now: `TestTheClusterFileOfARestoredMachineNamesItsEra`.
- A copy's storage machine opened a line at the real switchboard, which displaced the real machine's. A line now names its era: `TestOnlyAMachineOfNoLaterEraGetsALine`.

**A copy that was restored before the real network was** has the earlier era, and so passed for the lost network. Reading the fix showed that. Each restore is signed in the era of its backup, so a network knows which eras it descends from. Its API, links, radios and switchboard now refuse every other.
Such a copy cannot be told from a restored network that is lost again before its first backup. So the operator decides: a survivor of that joins once its restored share has been copied over its directory, and its programs need the new `cluster.json`.
`network.json` has the field `descent`, for radios and switchboards. In a network that was restored without it, those two still let in any earlier era.
Tests: `TestACopyRestoredBeforeTheRealRestoreDoesNotPassForTheLostNetwork` and, on real processes, `TestAMachineOfAnotherRestoreJoinsOnlyWithItsRestoredShare`.

**One more call.** A model tester of the operator's tools read that a machine took the record of an unfinished `hosts apply` from any era. A copy could so have made the real network's next run forget what it waits for. The record now names its era: `TestAMachineTakesARecordOfAnUnfinishedChangeOnlyFromItsOwnEra`.
