# Rebooted relays forgot a growth, and carried no flood out of it

**Found by** a model that tested the core.

**How it showed.** A levee grew from 7 subregions to 10, and some old sensors later rebooted. In a wide outage, a flood in old subregion 5 alarmed in 35 s. One in added subregion 9 got none of about 295 bands out, and raised no alarm until the repair.

**Cause.** A sensor keeps what it has learnt of growth in memory, and asked again only on a stranger's beacon or report. Those never come far from the added subregions. A train's digest of a stranger was dropped without a question, so one such relay on the way ended it, and stayed so for good. The same held for a sensor that was out of reach as the notice spread.

**Fix.** A stranger on a train is asked about like any other. And a sensor that knows of growth repeats its last step if it has heard nobody do so for a few minutes, so that few are ignorant when an outage begins.

**Not taken.** Keeping notices in flash would not help a sensor that had missed one. Asking at every boot would cost networks that have never grown.

**Cost.** In a network that has grown, each neighbourhood sends one more frame about every three minutes. A relay that rebooted within the last five minutes can lose one train's digests, which are repeated.

**Tests.** `TestARelayThatHasForgottenAGrowthAsksWhenATrainBringsAStranger` and `TestTheLastGrowthIsRepeatedUnlessANeighbourHasDoneSo`.
