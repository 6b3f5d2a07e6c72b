# One lost site left no whole operator log, export or backup

**Found by** a model that checked a record of clients' requests against the promises.

**How it showed.** With two shards, all storage up and one control site down, `levee actions` exited with 1, every export with 5 and a backup with 3, for as long as the site was out. Any one site may fail.

**Cause.** Any two control processes could confirm a revision while away from storage, so [the log was in doubt](w02-short-lists-look-whole.md) while two shards each had a silent one. A site always has that.

**Fix.** Two processes of one site no longer confirm a revision between them, so their silence hides nothing that was confirmed.

**Cost.** While storage and every other site are out, a new token or a change of the root's is in force but gets 503. A network of one shard always had that.

**Tests.** `TestOneSitesDisksConfirmNoChange`. `TestTheOperatorLogIsInDoubtWhileProcessesOfTwoShardsAndSitesAreSilent` had demanded the doubt for one site. It now demands it for two shards' processes at different sites, and none for one site.
