# The last readings that did not come back

## The problem

At `5f92b0d`, six of 3,000 fresh campaign seeds failed. I logged why each sending of each reading was dropped, and the airtime by kind of frame for every 30 s.

| Seeds | Cause |
|---|---|
| 1600644, 1601414, 1602657 | Fast sensors are not where their beacons place them |
| 1602003, and part of those three | Relays that nobody had answered refused each other's first tries, minutes after the repair |
| 1601840 | With the radio dead, sensors spent their whole budgets, and could then send nothing for five minutes. Another change ended that: trains no longer try every neighbour again and again. Before it 20 sensors were overloaded, and after it none |
| 1602253 | The chain of sensors was broken. Not mended: see below |

## Stale courses

With no fault and no flood, the first three layouts still lacked 5.2%, 4.1% and 4.6% of their readings. Nearly half of all airtime went on unicasts that were never acknowledged.
At 2 to 5 m/s a sensor turns about twice a period, and it sent no beacon when it did. [Earlier tries](pacing-repeats.md) had the *hearer* doubt positions more, but only the sender knows that it has turned.

*Missing* is the campaign's figure, as a mean over the four dense seeds and four fresh ones with the same layout, loss and fringe. Differences under 0.5 mean little.
*Witnessed* is the share of readings with two witnesses, with 360 fast sensors in 300 m. That network has no need of more beacons.

| A beacon on straying from the course | Missing | Witnessed |
|---|--:|--:|
| Never | 5.8% | 100% |
| Never, with the next section's change in an early form | 3.6% | |
| That, and always | 0.6% | 94.6% |
| That, but only while the sensor's own hops fail too (chosen) | 1.1% | 99.6% |

I had not expected the second column. Bare beacons take the shared slots that digests need, and the guard for two witnesses is 98%. On the long paths the chosen rule leaves about 98%, where there were 97 to 99%.
Sending them only once the budget is short, or 30% spent, came too late: the busiest sensor still sent for 0.7 to 0.8% of the time.

Sensors that cannot cross a radio range in a period never check. At walking speed the check would be ten more wake-ups a period, so the default layout runs exactly as before.

## An outage that kept itself going

A relay that has lately carried a train, and has no receipts of its own, gave other reports the backlog's rank. Only a passing receipt ends that, and in a group of such relays no report gets out to earn one.
In 1602003, 90 of 280 first tries a period were still refused that way two minutes after the last fault, when no train ran any more.

The cost of letting them pass falls on trains. *Seen* is from `levee study sight --apart 20 --share 0.95 --for 5m --fault cut`, near a link and far from one. That flood is more than the radio can carry.

| First tries that do not give way | Seen |
|---|--:|
| None, at two commits | 83% and 59%; 81% and 59% |
| Ordinary ones | 76% and 50% |
| All | 71% and 44% |
| One in eight | 81% and 56% |
| All, but only outside a flood (chosen) | 78% and 54% |

Each row is one run. With a share of 0.6 and links 10 apart, even the widest exemption left every reading seen. While a flood lasts, a group can still stay unheard after the repair. Its alarming readings then leave by train.

## A broken chain

In 1602253 there are 30 sensors in 300 m. For over 40 of the 90 s that the rule looks at, those at the levee's end had no chain to storage. The rule excuses a slot only if there was none in any second of its lag.
Five of the six that it counted had one for under half of that time, over a link of nearly 50 m. With no fault the layout lacks 3 of 134, and with faults between 3 and 6, by the random stream.

Relays there refused resends as futile just as the link came back. Letting an idle relay pass them took one run from 9 missing readings to 4. But in 2 of 16 runs among relays that drop alarms,
over 1% of the dropped readings were then late, against none before, so it was not kept.

## After

At `6ce18d8` the six seeds pass, 1602253 only by its random stream. So do 55 others with 140 fast sensors in 500 m. Four of those had helped to choose among the options.
