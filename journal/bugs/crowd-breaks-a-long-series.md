# A crowd broke off the long series of whoever was on duty

**Found by** a model that tested the control center under load.

**How it showed.** With 400 viewers at a process with one core, 15 of 16 series of 69,000 steps for the operator's token ended with no status, or in mid-body.

**Cause.** The pieces of a long answer give up the duty, so that they go ahead of no live query. Each piece of a series then passed admission again, and was refused like a viewer's. An export gave up the duty before it was admitted at all.

**Fix.** The pieces of an answer that has begun, and the exports of a client on duty, are never refused for want of CPU, here or at another shard. They still wait their turn among the viewers.

**Cost.** A process that sheds queries goes on with the long series that it has begun.

**Test.** `TestACrowdBreaksOffNoLongSeriesOrExportOfAClientOnDuty`.
