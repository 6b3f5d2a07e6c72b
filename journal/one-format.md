# One change of the stored format

## The problem

Release 0.7.0 will store things that 0.6.0 would misread: tokens that are limited to a district, alarms as cells, standbys, kept answers on storage nodes. 0.6.0 passes over fields that it does not know, so it would take a district's token for a full one.
It must refuse such a directory. But `levee upgrade` takes every machine back to the old program when one fails to start, and that must go on working, with nothing lost. By then the other machines have run the new program for some seconds.

## The decision

**One number rises, once: `format` in `network.json`, to 4.** Every command and process of 0.6.0 reads that file first, and refuses a format above 3 by name. Machines' shares, the authority's directory and backups all have it. Stores keep the mark `levee-format-2`, and gain fields and tables.

| The directory | Is raised |
|---|---|
| Is made by `init`, `up` or `hosts apply` | From the start |
| Is started by `levee up` or its service, unless an upgrade's start there has yet to end | When its processes have all started |
| Is started by `levee upgrade` | When the command has found that the machines which it reached are answering, and so will not take them back. It raises the authority's directory first, and exits with 0 only after all. Given again, it finds them upgraded, and only raises |
| Is the copy in `before-upgrade`, which the authority's directory gets too, or a restore that nobody has started | Never. That is the way back |

Nothing lowers it. An order from a directory that has not been raised leaves it as it is.

A model that had not written this attacked it, and the third rule and the backup's format came from that.

Between the start and the raise, the new release is *on trial*, and three rules hold for everything that it stores:

1. **What narrows anything is a new kind of record, and never a new field of an old kind.** A limited token is a revision that 0.6.0 takes for no change at all, so it answers 401. An acknowledgement of some cells must not read as one of a whole alarm.
   Each such kind needs a test against a real 0.6.0. What 0.6.0 cannot safely pass over, such as a district's rules or a break, is refused on trial.
2. **A migration only adds.** What it replaces is deleted at a start after the raise.
3. **Every start migrates afresh,** and trusts nothing that an earlier trial derived. 0.6.0 may have run for a week in between.

A backup that this release writes must be refused by 0.6.0 too, even from a copy of the authority's directory that was never raised. Its own format rises for that.

Later features of this release need no further change of format, since no release lies between them.

## Options that lost

| Option | Why not |
|---|---|
| Raise each store's mark as it is opened, as `levee-format-2` did | One machine's failed start would leave the whole levee blind until somebody restored the copies |
| Raise a machine's directory as soon as its own processes run | The same, for every machine but the one that failed |
| Raise it when the first limited token is made | Going back would be possible for longer. But every feature would need its own raise on every machine, and all would have to keep writing what 0.6.0 reads, which is the code that this deletes |
| Go back from a failed start by putting the copies in place | It loses the readings that were acknowledged meanwhile, which sensors have let go |
| Raise it some minutes after the start | A slow network may still be taken back later than that, and a quick one could go back for minutes after it had served |

## What it gives up

A machine that has started well and is then restarted, while the command still waits for others, raises itself. If another then fails, that one machine cannot go back, and the command says so.
Once an upgrade has succeeded, `levee upgrade` with 0.6.0 is refused. The way back is to restore the copies.
After a failed start, 0.6.0 may post an event again under another id, or ask again about a danger that was acknowledged in those seconds.

## What went with it

The events that 0.6.0 recorded only for 0.5.0 to read are no longer written, nor is its note of a webhook order that 0.5.0 must not obey. Stored ones are still passed over.
The second wording of each notice has to stay until notices are made from cells. Each disk's record of what it has posted goes by ids that hash that wording, so without it an upgrade would post every past story again.
