# Finding a hole in a store

## The problem

With one byte cut off a control store's newest manifest, Pebble opened it without a word. It takes a torn last record for a write that a
crash cut short, so it forgot the table of the last flush. The log that this table had replaced was gone, and the newer log was replayed on
top. The store held old writes and new ones, and nothing between. Repeated on real processes at `7cfea8b`: all three honest primaries were
"proven" cheats, and a window had 958 rows, all said to be delivered, where the same recipe on the repaired build gives 1,620.

The protocol already copes with a store that is merely old. So the one property to check is that the store is a prefix of its writes.

## Options

| Option | Why not |
|---|---|
| Refuse any manifest that does not end cleanly | A real power cut does that too, and it sees neither a lost log nor a cut between records. Kept only for format 1, which has nothing better |
| A running digest or counts for each table | Checking them reads the whole store. A control store takes 82 B a reading |
| A counter kept by Pebble's merge operator, beside a plain one | The operator's name is part of the stored format, so old stores would not open |
| A key for each write, trimmed now and then | A trim that survives hides the hole before it |
| Each write sets its number and deletes the previous one | Chosen. A hole leaves two numbers, or lacks the mark of the first write |

Only the last was built. The others were dropped on paper.

The numbers use `SingleDelete`, so that they leave no tombstones. A write of 600 B and a head went from 8-9 µs to 15-19 µs (one core,
compaction included, on a busy machine). Reading the numbers took 1.5 ms after 200,000 writes. On a store of 2.5 GB in 1,704 tables, about a month of one
subregion's own log, the whole inspection took 12 to 39 ms.

Three details came from thinking through what Pebble does on opening:

- A writable open deletes the tables that the manifest has forgotten, and those may be a last copy. So the check opens read-only first.
- If the newest log is empty, a torn manifest gives a true prefix, and the forgotten tables would be deleted. So each start makes one write.
- A format 1 store's first numbered write must go into a table, and its log be deleted. Otherwise the manifest could forget unnumbered writes
  and keep all the numbered ones.

## Tests

`TestAnyHarmToAnyFileLeavesAPrefixOrARebuild` does 1,176 harms to the files of six histories on real Pebble. With the count of numbers
taken out, 29 of them give a hole. On real processes, under load, ten harms to six storage nodes and both replicas broke no promise in 71,941
answers, and raised no misbehaviour alarm. Two of them were bits flipped in a running store, which the scrub found within 10 s.

## A wrong guess

The second line of defence reads the signed batches before an accusation. At first it did so only for a new accusation, so that a forger could
not cause the work again and again. Then the holed store from the reproduction above was opened with the new build, and was kept: its false
accusations already stood, so none was new. After a `clear` it would have answered `complete` with 675 of 1,340 rows. The first audit after a
start now checks too, and that store is rebuilt.

That check reaches only the last 65 minutes. So the upgrade from format 1 also reads every chain once, sets aside a store that lacks a batch, and makes the index
and the ledger again: see `TestAFormat1StoreThatLacksABatchIsSetAside` and `TestNothingDerivedInAFormat1StoreIsTrusted`.

## Not built

A set-aside store is never read again. Salvaging its signed batches would be safe, since each is verified, but is needed only when the other
holders and both control replicas have lost the same reading.
