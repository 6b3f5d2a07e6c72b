# Three routine steps deleted the last copy of a kept answer

**How it showed.** On real processes, by the runbooks, each with status 0:

- Control 0 was down while 600 large answers were kept. `levee grow --replicas 1`, as soon as it was ready again, left only the summaries of 131.
- A network's only control process was moved while notes came five a second. One of them kept only its summary.
- After a restore, `salvage` and `import`, the runbook said to delete the old directory. It had the only copy of each answer since the backup.

**Cause.** All three took it that storage, or the salvage file, has whatever a control store has. Kept answers are the first thing of which that is untrue. A first try at the removal, with 3,000 small answers, lost none: they were fetched before the process was ready.

**Fix.** A vote on a change of the plan has the digests of its kept answers, and no replica is removed until those of each shard agree. `levee status` shows a process that is still fetching. A lone process's old folder stays while the log names an answer that the network lacks. `salvage` writes a control store's answers as files.

**Tests.** `TestAQuorumOutlastsLostDisks`, `TestAVoteShowsWhichAnswersAreKept`, `TestAProcessIsBehindUntilItHasFetchedWhatItMissed` and `TestALoneControlProcessLeavesItsStoreToSalvageWhileAnAnswerIsLacking`.

**A second tester** found that a silent machine was given up without `--force` if its twin's machine answered, though the twin had been off when the answer was kept. Now the twin fetches what it can, and must say that it has all. So an answer that was lost earlier also calls for `--force`, as does a twin that is not ready. `TestASilentMachinesOnlyKeptAnswerIsNotGivenUpForItsTwin` shows it.

**A third** found that the twin went only by the actions that it had. It had been cut off as a note was kept, and the note's three storage nodes were then lost with the other site. Now it vouches for nothing while a subregion's records are in doubt and most of their holders unread: `TestAReplicaThatCannotReadTheActionsVouchesForNoKeptAnswers`. Any doubt at all was not taken for the rule, since one lost machine with a replica and a storage node causes that, and its plain replacement would need `--force`.
Unless the move is forced, the check is also made again before the silent machine is removed.

**A fourth** lowered the replicas first. The silent machine then had no process to move, so nothing was checked before its removal. Now a replica that took no part in its own removal must hand over its answers before its machine goes, or a running one must have them all: `TestTheMachineOfAReplicaThatWasRemovedWhileSilentKeepsItsOnlyAnswer`.

**A fifth** raised the replicas again, which seated that replica on another machine, and the check looked only at its present seat. It now covers every machine that the revisions have ever given it: `TestASilentMachineKeepsItsOnlyAnswerThoughItsReplicaIsAddedAgainElsewhere`.
