# One lost site left no whole operator log, export or backup

**Found by** a model that checked a record of clients' requests against the promises.

**How it showed.** With two shards, all storage up and one control site down, `levee actions` exited with 1, every export with 5 and a backup with 3, for as long as the site was out. Any one site may fail.

**Cause.** Any two control processes could confirm a revision while away from storage, so [the log was in doubt](w02-short-lists-look-whole.md) while two shards each had a silent one. A site always has that.

**Fix.** As with an action, only a replica's disk now confirms a revision, so the silence of one replica of each shard hides nothing that was confirmed. Where shards have no replicas, the old rule stands.

**A first fix** let any two processes of different rank confirm, and took a rank for a site. A model that tested it found that three control machines hold mixed ranks, so that one lost machine still spoiled the log.

**Cost.** While storage is out and no shard has two replicas up, a new token or a change of the root's is in force but gets 503. A network of one shard always had that.

**Tests.** `TestAnotherShardsDiskConfirmsNoChange` and `TestTheOperatorLogIsInDoubtOnlyWhileTwoThatCanConfirmARevisionAreSilent`, which replaces a test that demanded the doubt. Two tests of new disks now play a network without replicas, where it remains.
