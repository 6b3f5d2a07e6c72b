# Sensors that were enrolled later thinned an expired flood's share

**Found by** a model that read [the fix for floods that come later than the retention](flood-later-than-the-retention.md).

**How it showed.** Only in a test of the danger monitor. Two of five sensors were in service, and both were flooded. The other three were enrolled again before those readings came, and a rule for 60% raised nothing.

**Cause.** An expired window is filled up with calm readings, for as many sensors as are in service at present. The ledger could not count those of an expired time: it passed over their orders.

**Fix.** The ledger counts an expired time by the orders, which it keeps. The monitor takes the lower of that count and the present one.

**Cost.** Where sensors have been retired since, the others still make a share more easily than they would have at the time. That errs towards an alarm.

**The fix raised false alarms in a new network's first seconds.** The time before the start passed for expired, with no sensor in service, and that count was used for 5 s. So five readings met a rule that needs twelve. A model that played `cmd/levee/testdata/drill.yaml` in a loop saw its checker object in 16 of 52 runs, against none of 25 before the fix. That time now counts as it did.

**Tests.** `TestExpiredReadingsAreAShareOfTheSensorsOfTheirOwnTime` and `TestAllSensorsCountAsInServiceBeforeTheNetworkStarts`.
