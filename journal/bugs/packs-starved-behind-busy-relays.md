# A reading from another subregion stayed in flash for good

**How it showed.** In campaign seed 61700270, one reading had not come back 37 minutes after it was taken. Its sensor had sent it in 16 packs, while every fresh reading got its receipt.

**Cause.** The sensor had walked back over a border that growth had made, so the nearest holder was 12 hops away. Only readings of the same subregion ride with fresh ones. The relays on the way were always above the 65% of their budget at which they refuse packs, and a pack had one sidestep for the whole way.

**Fix.** After three lost packs, and only while its fresh readings are answered, the sensor marks them overdue. Relays take those ahead of other resends. A pack also earns another sidestep with each hop that gains more than a sidestep can lose, so it still cannot go in circles.

| In that seed and three like it | Such packs that got a receipt | The last reading is back after, minutes |
|---|--:|--:|
| Before | 191 of 567 | 40, 15, 16, 14 |
| Overdue packs | 180 of 284 | 15, 11, 9, 15 |
| With the sidesteps | 205 of 268 | 16, 12, 11, 10 |

**A wrong guess.** I first blamed the sidestep alone, and with that change the seed passed. But its trace showed 14 more lost packs in a row, most of them refused.

**Tests.** `TestARelayThatIsAlwaysBusyTakesOverduePacks`, `TestAPackThatRegainsItsGroundMaySidestepAgain` and `TestPacksFromAnotherSubregionFallOverdueOnlyWhileFreshReadingsGetThrough`.
