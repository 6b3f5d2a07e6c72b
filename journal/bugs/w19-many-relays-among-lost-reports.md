# W19: many masking relays hide for longer among lost reports

**How it shows.** Where 12% of reports are lost end to end, 40 relays that share an attack raise an alarm by their 25th drop in 5% of runs. The median is 41 drops, or 6 minutes. The dropped readings surface within 5 s all the same, by resends and couriers.

**Cause.** The test may not trust an estimate of the weather, and must allow for loss that water itself causes. [That leaves about a quarter of the evidence](../whether-before-who.md#what-limits-the-end-to-end-storm) that a test with the true rate would have, and only such a test meets the target.

**Tried, and not fixed.** With no allowance for water at all, the median went from 41 drops to 33 in 12 runs, and still only one alarmed by drop 25. So no tuning of the allowance meets the target, and a smaller one is what [accused honest relays in floods](../fair-evidence.md).
What is left is to trust a gauge of the weather, which the attackers can move by dropping ordinary reports, or to allow more false alarms. The brief fears those as much.

**Test.** `TestKnownIssueManyRelaysHideForLongerAmongLostReports`.
