# Sealed backups

## The problem

Until 0.6.0 a backup was a copy of the directory, with the root and the Authority's secret in the clear. A trial as a user showed what that means: back up, rotate both built-in tokens, `restore --authority-only` from the old backup, and rotate the operator's token there.
The real directory got 401. Rotating again wins it back, and so for ever, since every later token follows from the root. Backups are the files that are copied furthest and kept longest.

Encryption is the easy part. The hard part is that it adds a way to lose a network, and that nobody is there to take a key when a nightly job first runs after the upgrade.

## The decision

- **The secret files go into one age file,** sealed in memory to an X25519 key. A short list names the files that stay open, so a file that is added later is sealed unless somebody decides otherwise. The backup's format is 3, which 0.6.0 refuses by number.
- **The stores stay open,** so pieces are still shared by hash, and the readings outlive the key: `levee salvage --csv`. That at first left out instruments' readings, and did not say so. It now reads them from the control store's table, which has each once and in order, where the office log has posts and packs that overlap. They go in several files, since a post is bounded and is taken whole or not at all.
- **The backup reads its secrets back** with the public half alone. It notes the file's own key as age wraps it, and decrypts what is on the disk with that. Only the wrapping goes unchecked, and `levee recovery-key confirm` checks that the operator's copy belongs to the public half.
- **The private half begins in two places:** the directory, which has every secret anyway, and the user's configuration folder. Whoever restores often deletes the broken directory first, to make room.
- **`init` and `upgrade` ask for a copy elsewhere,** since somebody is at the terminal then. Every backup and `levee status` ask again until the copy has been read back from another disk, or pasted. That removes the spare, so from then on a rehearsal proves the copy that a disaster would need.

Two leaks were not in the keys' files. The scenario may have the webhook's URL. And a shard that does not answer keeps its store from an earlier backup, where 0.5.0 left that URL in the clear. Such a store is now cut into pieces anew, with the URL sealed. That costs one copy of one shard, once.

## Options that lost

| Option | Why not |
|---|---|
| Refuse to back up until a key is given | The night after the upgrade would have no backup |
| Exit with 3 while the key is unconfirmed, at once or after a week | It is the only thing that a job with no mail would hear. But `levee backup && rsync` would stop copying backups off the machine |
| Print the key once, and keep it nowhere | A nightly job's output goes nowhere, or into a log beside the backups |
| A passphrase | The job would need it every night |
| Derive the key from the root, or seal to that too | Any copy of the directory would open a backup, with no state to keep. But so would a backup of 0.6.0, and a changed key would shut nobody out |
| Put the key in the control machines' shares | It would leave the machine by itself. But a captured control machine and a backup would give the root, which no process may have. And the backup is for the loss of that site |
| Split it among the storage machines | They stand in the field, and a restore is for when they are gone |
| Have the backup name the key's path, for `restore` to follow | The path is in the directory that is lost, and a rehearsal would pass for that reason alone |
| Seal the stores too | Losing the key would lose the readings, and checking a shared piece would need the key |
| Unseal into a temporary folder | A restore that is killed would leave the root there |

## What it gives up

An operator who ignores every warning, and loses the machine, loses the network's identity. On one machine Levee has no other place to put a key.
Sealing does not show who wrote a backup: whoever can write to the folder can replace it, as before.
Without the Authority's secret no sensor's tag can be checked, so the table marks the readings that were only in batches as `unchecked`. The ledger's pages have checked rows, but their form changes between releases, and batches and segments do not.

## Figures

One run each, on three cores of a busy machine, with `levee up calm --subregions 8 --past 3d`: 13.5 million readings in a backup of 45 MB.

| What | Time |
|---|---|
| `levee backup`, the first and the next | 1.3 s and 0.5 s |
| `levee restore` without the key | 15 ms to the error |
| `levee salvage --csv` | 21 s and 78 MB of memory, for 784 MB of text. For one subregion's two days, it has the 552,867 rows that a query counts |

## Going back from an upgrade

Following the runbook with a real 0.6.0 failed at `levee restore authority hq-1 hq-2`: the upgrade had raised [the format](one-format.md) of `authority` too, and only the machines kept copies. The tests had passed because their old release is this one under another name.
The authority's directory now gets a `before-upgrade` of its own just before the raise. Leaving it unraised instead would let 0.6.0 sign orders for a network that it misreads.

## Replacing the root

Old backups in the clear still rule their networks. This was the first sketch of how to end that, and [what was built](replacing-the-root.md) differs:

1. A *succession key* is an Ed25519 key that is made offline. Its public half is pinned by hand on each machine, in a file that no share, revision, move or backup writes. So the root can neither set nor change it, or a thief would do so first.
2. It signs one record, which names the next root and CA, the Authority's next signer, and a cut: the revisions and the heads of the logs that still count under the old ones. The highest number wins, and a machine that has it refuses the old root for good.
3. The new root rekeys every process and replaces every token. Old segments and proofs verify by a history of keys, up to the cut.
4. The signer must first be split from the secret that sensors' keys follow from. Those cannot change by air, so a thief can forge readings until each sensor has been visited.

The recovery key must not be that key, and nothing here makes it so. It is set from the directory, lies beside the root and is only for encryption. No machine or revision knows of it, and it does not follow from the root. So a succession needs only `levee recovery-key new` and a backup afterwards.
