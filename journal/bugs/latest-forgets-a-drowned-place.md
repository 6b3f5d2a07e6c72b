# `latest` forgot a drowned place after 65 minutes

**Found by** a model that tested history and its figures.

**How it showed.** A subregion flooded and drowned in an outage. It ranked first, "last at 143", and 65 minutes later last, at 42. `levee sensors` also left out the carried digests.

**Cause.** A carried digest is in no track, and was sought only in the pages in memory.

**Fix.** Each subregion keeps every sensor's newest carried digest in its checkpoint. A question about an earlier time reads the pages backwards, as far as any sensor needs. Searching at each request was rejected, since one dead sensor would have it read a whole outage.

**Cost.** The checkpoint has a new field, which 0.5.0 ignores. The first start reads the carried pages once to make it.

**Tests.** `TestAPlaceThatDrownsInAnOutageKeepsItsRankForGood`.
