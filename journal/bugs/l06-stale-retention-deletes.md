# L6: a replica expired readings by a retention that had been lengthened

**How it showed.** The retention went from a minute to an hour while one replica was paused. On resuming it signed horizons by the minute, and every holder obeyed.

**Cause.** A process has one plan for life, and went on deleting while it waited for its turn to reopen. It also never asked whether its plan was the latest.

**Fix.** One gate, `expirer.agreed`, gives the time by which anything may be deleted or sealed. It gives none once a later plan is known. And a time counts only after most storage
nodes and every live control process, asked after it came, had the same revisions. One peer would not do, since it may lie or be as far behind. All would let one liar stop expiry.

| What is deleted | Where | Leave |
|---|---|---|
| Batches and their index, by age | `expirer.expire` | The gate, and a horizon |
| Batches that are sealed | `sealer.delete` | The gate, segments proved by content on every holder, and a horizon |
| Ledger pages, carried digests, replies to challenges | `expirer.expire` | The gate |
| Segments and their entries | `history.tend`, `storage.Node.expire` | The ledger's floor or a horizon's time, so the gate |
| Another copy's batches | `Archive.Expire` | A horizon [of the present era](l10-lost-era-horizon.md) |
| The store of a process that has moved or been removed | `Directory.DiscardFolders` | An update [of the machine's own era](l09-practice-copy-takes-the-network.md), once the copies are whole |

A damaged store is set aside, not deleted.

**Cost.** Two notes of under 100 B between each control process and each of its nodes, once a period. Expiry comes a second later. While half of a shard's nodes do not answer nothing
expires, and after ten minutes the `clock` alarm says so.

**Tests.** `TestOnlyTheRetentionInForceExpiresReadings`, `TestACanvassNeedsFreshWordFromMostNodesAndEveryLiveControl`.

**An independent try** went through pauses and sleeps between a canvass and its use, stale replies, and liars that could stop expiry for good. It saw the test fail without the fix, and found nothing.
