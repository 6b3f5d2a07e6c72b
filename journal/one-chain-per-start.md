# One hash chain for each start of a storage node

## The problem

A primary can come back with an old disk, an empty one, or one that lost its last writes, while its backup or the control center
holds batches that it signed. With one numbered log, it would then sign a second batch under a number that it had used before. That
is exactly what a cheat does, and an honest node must never be called one.

## Options

| Option | Why not, or why |
|---|---|
| One log; recover before writing | The node cannot take readings until every holder has answered. If one backup is down it must either stall or guess, and a wrong guess forks the log when that backup returns. |
| One log with terms, truncating the losers (as Raft does) | Truncating can drop a batch that only the absent backup has, and for which a receipt went out. It also lets a cheat disown a batch by restarting. |
| A Merkle tree (`tlog`) with checkpoints | It gives short inclusion proofs, but the control center reads every entry anyway. It does nothing for the fork on restart. |
| **A chain for each start; the log is their union** | Chosen. |

None but the last was built; the others failed on paper.

## What it bought

- Storage has no recovery mode. A node takes readings the moment it starts, and fetches old chains meanwhile. The control center alone
  decides when it may answer, by comparing positions.
- Recovery, refilling a wiped backup and rebuilding a control process are one piece of code (`replica`).
- "Two batches with one number" is always cheating, with no exception to argue about.
- Alarms, proofs and operator actions reuse it, as a second log for each subregion in which each control start has a chain. That
  removed any need for replicas to talk to each other.

## What it costs

A position is a vector of 48 bytes or so for each start, sent with each changed status. Chains are never pruned, and are capped at
4,096 so that a captured node cannot grow them without bound.

## A catch found while designing it

A backup that kept a rival branch would sign receipts for batches that its position does not show, and the control center would never
fetch them. So backups refuse forks, and only the control center keeps them. It finds a backup's branch by comparing hashes and
stepping back until the two meet. `TestReadingOnlyInABackupsBranchIsFound` covers it.

Both the cap and the refusal of forks proved wrong: see [rival branches](rival-branches.md) and [no dead ends](no-dead-ends.md).
