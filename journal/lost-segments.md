# Lost segments, and backups that were unsure

## The problem

An outside reading found that 9 of 183 backups with no fault exited with 3. A backup counted as unsure whenever an entry had come before its segment, which is the
normal order at a second replica. Restoring one was worse. The entry named a segment that no disk had, so the window stayed `unavailable`, and sealing waited for it, until it expired.

## The options

| Way | Why not, or why |
|---|---|
| Copy the store only when no segment is on its way | Helps the backup alone. On a narrow link with many subregions that moment may never come |
| File a record that voids the entry | It must be shown that the originals were all still there, and a horizon says only when its newest segment was made. It is also final, though the other replica may have the segment |
| Never call the window `complete` again | A restored ledger usually has every reading and seals them anew. The part would be `gaps-explained` with no gap to list |
| **Give the segment up in memory, and let the ledger's accounting speak** | Chosen. A slot of which nothing is known is silent anyway. No label rule changed, nothing is stored, and a copy that turns up is fetched |

Accounting misses what no slot is owed for: a second version, a withheld reading, an unenrolled spare. An entry now says whether its segment has any, and losing such a one makes the interval
`suspect`. Entries of earlier releases say so only for spares. A lost segment no longer holds up later windows for a spare's sake: that would leave five subregions without `complete` for 35 days,
and no stored reading of those windows depends on it.

With that, an entry without its segment costs a backup nothing while its ledger has read the originals, and the bookkeeping of when each segment had arrived was deleted.
The ledger is saved just before the copy, since the originals may go in between. A backup also waits up to 8 s for a process that is catching up; the client gives up after 15 s.

Backups were taken back to back for 150 s, with two shards of three subregions on `satellite`, `seal_after: 1m` and no fault. At `99ce283`, 21 of 183 exited with 3; at `04ceeac`, 0 of 173.
The `shards` drill now runs to its end.

## What went wrong

My first version gave the segment up, and sealing still stood still, even two subregions away. In the test the holders listed the segment but could not supply it. Each failed fetch rests the whole link
for 5 s, and the next review asked again at once. A bad copy of a lost segment is now left alone for an hour, and rests nothing.

## Reports dated ahead

A chain's floor cannot pass a batch with a report that is not yet old. Reports over two hours ahead were ignored, but by the time of the check. A sensor that dated them 1, 3, 5... hours ahead
always had one within reach. Expiry had the same hole.

Refusing them in storage by its own clock would stop a node with a slow clock from acknowledging anything while the control center is out, and does nothing against a captured primary. Sealing their intervals early
would let one sensor make 140,000 segments. So the control process notes what each log held, 16 times in the time that an honest report can wait, and judges a batch by the first note that has it.
The notes are in memory, so a restart begins the wait again. Such a reading stays in the ledgers that read it.

Once its batch had gone, and until its interval was sealed, a proof that had it as a row could not be worked out again. An honest node logs one too, if it hears it before its first probe has told it the time.

| Way | Why not, or why |
|---|---|
| Keep it out of the ledger | A wrong clock could then keep a true reading out |
| Keep its batch as evidence | That would be in the interval of its date: the 140,000 segments again |
| Seal each interval as it comes within reach of queries | It fails whenever sealing waits for a node that is down |
| **The proof signs, as a segment, what its ledger knows and its batches and segments do not show** | Chosen. It holds whichever replica deleted the batch, and whenever this one read it |

Doing that in every proof would cost a second check of each tag, and would hide a proof that left out a batch by mistake. So a horizon says when it has let such a report go, and only then is it done.
Horizons of earlier releases do not say so: see [what is done about that](bugs/x-proofs-after-earlier-horizons.md).

Testing that showed one more. A reading dated ahead can narrow an earlier silence, and a proof stopped seeking such readings after the first whose date had not come. It now seeks them all.
