# A rebooted relay forgot what it had sent

**How it showed.** Campaign seeds 63900788, 63901242 and 63100128 lacked 5 to 18% of their last readings, minutes after the last fault. Their relays are near their budget with no fault at all, so it was put down to capacity. That was wrong: with their floods and no faults they lack 0.1 to 2.5%.

**Cause.** Each reboots a subregion's sensors or more. That emptied their meters, and not the count with which the radio enforces the budget. Busy relays called themselves idle, and attracted reports until their radios fell silent. Such a radio still hears, but gives no link ack, so its neighbours spent their own budgets on calling it.

**Fix.** With each unicast's outcome the radio says how much of the budget is used. For five minutes after a start, the sensor spreads what it did not know of over the time before that start.
Keeping the meter in flash would have changed a stored format. Assuming half a budget spent would have slowed every rebooted sensor. Neither was built.

| Seed | Frames refused by radios, before and after | Delivered by the watermark |
|---|--:|--:|
| 63900788 | 108,142; 1,144 | 68%; 80% |
| 63100128 | 30,941; 677 | |

All three pass. `TestBusyRelaysKeepWithinTheirBudgetAfterAReboot` has 876 refusals without the fix, and none with it.

## What is left is capacity

Of 10,000 seeds from 71000000, 233 have fast sensors with sleeping radios. The 56 of those with the widest fringe or the least roaming were run, and one failed: 71007855, with `plain` records, a fringe of 0.38 and a flood that adds 20% loss. It still fails, with 7% missing, and needs no fault for that.

These tries had real sensors and radio, each seed's floods, no faults, and storage that only gives receipts. The figures are the percent of the last 72 s that is missing after nine minutes, over 5 to 12 runs of the hardest layouts. One run strays by about a point. They were scratch switches, and only the one kept is in the history.

| Try | Without | With |
|---|--:|--:|
| **Two routine `plain` records behind a tired relay or after an unanswered reading (kept)** | 3.4 | 2.2 |
| First tries up to 92% of the budget; 78% | 3.4; 3.9 | 2.8; 5.1 |
| A steadier pace for first tries | 3.9 | 4.2 |
| A reach of 0.6; 0.7; 0.8 ranges | 0.6 | 1.1; 0.7; 0.5 |
| Two attempts on a link in place of four: reports; receipts | 0.6 | 2.9; 0.7 |
| No retries in follow-up cells | 3.9 | 5.6 |
| A second fragment waits for the first one's link ack | 1.8 | 3.0 |
| A low or a high price for a link's recent retries | 1.6 | 1.2; 2.0 |
| A price for hops beyond half the range | 3.9 | 3.6 |
| Turns told sooner | 3.9 | 3.5 |
| Tired relays pass no receipt for a lone reading; make no detours | 3.9; 1.8 | 4.0; 2.0 |
| A relay that defers says that it is overloaded | 1.8 | 2.5 |
| No quick resends for ten periods | 3.9 | 3.8 |

The kept one costs those overloaded layouts witnesses: 78% of readings have two, against 83%. In a flood at the default density it is 99.0% either way. Other encodings are untouched.

**Still open,** as `TestKnownIssueFastSensorsWithSleepingRadiosStayBehindAfterAFlood` shows.
