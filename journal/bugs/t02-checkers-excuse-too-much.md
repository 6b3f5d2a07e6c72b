# T2: the checkers excused too much

**How it showed.** A model that audited the journal and the checkers found that no seed could fail for a missed boil, that a silent added subregion could vanish from a `complete` answer, and eleven more excuses that were wider than the promises.

**Cause.** Some rules had never been tight. Others were eased to let one failing seed pass, by more than it needed.

**Fix.** [The rules](../checking-rules.md) now demand these:

| Was excused | Is now demanded |
|---|---|
| An added subregion whose sensors are silent | Its part, once it has begun, in both judges |
| The shortest retention, for the whole run | Each retention, for as long as it was in force |
| Every `unavailable` part, with shards | Its rows, unless its shard did not answer |
| An `unavailable` part's gaps | Whatever an answer showed over 15 s ago |
| A reading, after any fault of a backup | It stays unless every disk that had it is gone |
| Rules with `within` or `rise` | An alarm, where the truth plainly meets them |
| Half of the alarming readings in an outage | Three quarters come out |
| An old label, while any control process has a fault | A fresh one, unless its own server has |
| An action on a wide alarm, while any of its subregions is out | The first spreads through any that is sound, with one shard |
| A spare that was enrolled and never heard | Its slots, as gaps or in `retired` |
| A forgotten record, after any shard's restart | It stays, unless that process restarted |

One rule was wrong. Campaign seed 71 failed because a replica had shown a band before it heard of the sensor's revocation, and then counted the slot in `retired`. The manual excuses such a band. A row must still stay.

**Not tightened.** The second judge accepts two copies of a captured primary's log, since the API does not say which is missing. The campaign reads the disks, and does tell. A recording of real processes does not name a stream's server either.

**Cost.** None in the product.

**Tests.** `excuses_test.go`, and cases in `streams_test.go` and `carried_test.go`, in `judge/check`. `TestOnlyARepeatedActionOnAWideAlarmNeedsAllItsSubregionsToPassItOn` replaces the test of the wider excuse.
