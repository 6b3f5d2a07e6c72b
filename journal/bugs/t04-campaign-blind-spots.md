# T4: the campaign could not see most of the known bugs

**How it showed.** Of 3,000 fresh seeds only two failed, while models that read the code found about ninety bugs.

**Cause.** It drew too few restarts to reach a limit such as 16 chains, no clock that stops, no slow boot and no lone boil. Its networks are too small to fill a page or a list.

**Fix.** It draws those four, each from dice of its own. `TestSmallLimitsBreakNoRule` runs it with eight such sizes cut to a few entries. They are compiled in as planted bugs are, so the product has no switch.
The attacker `swamp` also sends replies that are unasked, or beyond their bounds.

**Still unseen.** The simulator cannot restore a backup, and no attacker in it dates reports ahead or pads a reply. Those have tests of their own, and restores have drills.

**The two seeds.** 7102664 was [a bug](x-altered-copy-untold.md). In 7100460 a replica was removed and added again, with an empty disk. The simulator now records that loss, so the checker gives it the usual time to learn its records.

**What it then found.** 300 seeds with small limits passed. Of about 2,100 fresh seeds from 9100001, these failed:

| Seeds | Cause |
|---|---|
| 9100105, 9100272, 9100384 | [Clocks that step back together](x-clocks-step-back-together.md) |
| 9100630 | [Retired sensors' carried readings were dropped](x-retired-sensors-carried-readings.md) |
| 9100195, 9100267 | The checker looked up a shard that was yet to be added, and panicked |
| 9101304 | Every control process was paused, so a growth was not even signed by its date, which the simulator fixes beforehand. An answer may lack only such subregions, until their first reading |
| 9102087 | A control clock had run backwards for a minute. For about 4 s after it was put right, that process's windows were 0.8 s ahead. The manual allows 2 s, but the checker allowed it only during the fault. The last step back looks like the others until the clock has run for a while, so the rule was wrong. It now allows 2 s ahead, for 4 s after a run of small steps. The lead lasted longer still, and [was then shortened](x-campaign-windows.md) |
| 9101049 | A cheat at a shard's border left three minutes of debt, which is [the ration's cost](n09-ration-escaped.md). Its subregion was whole again after 3½ minutes, but the alarm for so unsteady a node closed after the four allowed. It waits two minutes by design, so the rule was wrong. A swamped node with over two readers must be whole as soon as before, and its alarm closed two minutes later |

**Cost.** None in the product.

**Tests.** `TestSmallLimitsBreakNoRule`, `TestAReplicaThatIsRemovedAndAddedAgainMustLearnItsRecordsAnew`.
