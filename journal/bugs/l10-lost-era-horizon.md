# L10: a survivor's horizon deleted what had been restored

**How it showed.** A restore undid a mistaken `retention`. One old storage machine came back and showed its horizon, and every holder deleted the restored history again.

**Cause.** A horizon had no era, and the Authority's key is the same after a restore.

**Fix.** A horizon names its era, and `OpenHorizon` refuses any other. A restored control process signs the backup's horizons again when it opens,
so it refuses to start in a folder that has the lost network's revisions. A restore says that its era's horizons are
marked; in one that an earlier release made they are not: see below.

The survivor has really deleted batches, so its chains may begin after the backup's end. On learning of the era it is opened again, takes those chains out of its logs, and is refilled like an empty disk.
Each batch that it took out goes back if its parent turns up. Otherwise the node logs its reports again, since they prove themselves. Its segments stay.
My first version left their entries unread if earlier ones had expired. The node now shows those to the control center, which files them again.

| Other way | Why not |
|---|---|
| Obey the floor, and not the time | The floor alone deletes the restored batches |
| Seal the restored batches early, and then grant that floor | The survivor's subregions would be `unavailable` until all their holders, and their neighbours', were up |
| Allow a hole in a chain | No tip could then say what a copy holds |

**Cost.** Horizons and restores have one more field, and a storage store the table `o` and the key `Joined`. Reports are logged again at a quarter of the node's ration, and are gaps until then.

**Tests.** `TestASurvivorBringsItsReadingsAndNotItsHorizons`, `TestASurvivorsSegmentsCountThoughTheLostNetworkExpiredTheEntriesBeforeTheirs`, `TestNoNodeObeysAHorizonOfTheLostNetwork`, `TestHorizonsThatNameNoEraStillBindInANetworkThatAnEarlierReleaseRestored`.

**An independent try** restored backups of 0.2.0 and 0.3.0, and upgraded networks that those had restored, on real processes and with a survivor. Nothing was deleted. `TestBackupsAndRestoresOfEarlierReleasesOpenWhole` keeps such files.

**After an earlier release's restore**, a lost network's horizon still bound, as reading the fix showed. By itself it cannot be told from the restored network's own. But who holds it can.

- A control process that has the logs has obeyed its own network's. It signs those again when it opens, and obeys no other that names no era.
- One with an empty disk must take them to begin its chains, but takes only those that [the holders bear out](x-survivor-first-era.md#with-every-replica-empty). It signs none and gives a holder none until it is level with them.
- A storage node notes the era in which it is first opened. If it then learns of a restore, it knows that all its horizons are the lost network's. The first version of that note [did not reach the disk](x-survivor-first-era.md).

The cost is the key `Filling` in a control store. A replica of such a network that had missed horizons at the upgrade needs its twin, or an empty disk, to catch up.
Tests: `TestALostNetworksHorizonDoesNotBindAfterAnEarlierReleasesRestore`, `TestASurvivorBringsNoHorizonIntoANetworkThatAnEarlierReleaseRestored`, `TestAnEmptyReplicaPassesOnNoHorizonThatTheHoldersDoNotBearOut` and `TestOneHolderRefillsANetworkThatAnEarlierReleaseRestored`.
