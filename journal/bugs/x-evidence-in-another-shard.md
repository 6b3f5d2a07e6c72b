# Evidence was empty for a sensor that had walked into another shard

**How it showed.** A model tester of the clients asked `/v1/evidence`, without `subregion`, about a gap with 19 witnesses, and got none.

**Cause.** Only the shard of the sensor's home was asked.

**Fix.** If that has nothing and no subregion was given, the other shards that the sensor can reach are asked.

**Cost.** Such a request gets 503 while one of those is out of reach.

**Test.** `TestEvidenceIsFoundInAnotherShardThanTheSensorsHome`.

**A carried gap had none either.** Only the logs' witness records were looked up, so the reply lacked the band that the answer gave. Carried digests now count. `TestTheEvidenceOfACarriedGapHasItsBand`.
