# Evidence that is fair by construction

## The problem

A [change to routing](water-or-attacker.md#the-routing-changed-and-the-figure-did-not-hold) took false alarms in floods from 0.69 to 6.75 in 200 hours, and 11 campaign seeds of 4,000 accused somebody.
The detector allowed for honest excess loss with two gauges, load and echoes, whose coefficients had been fitted to one routing.

## The cause

A scratch build had the router say why it dropped each first sending, in the 23 failing seeds. Twenty-one of them had sensors at up to 5 m/s, or a fringe. Seed 1400440 is typical:

| First sendings | Arrived | Given up after two hops "in a jam" | Other losses |
|---|--:|--:|--:|
| Alarming | 732 | 194 | 17 |
| Ordinary | 2,283 | 18 | 18 |

Three things came together, and none was a slow receipt or a collision.

1. An urgent frame gets two attempts on a link, and an ordinary one four. Where neighbours have just left, more urgent hops fail.
2. When one fails, the radio withdraws the other urgent frames for that neighbour, unsent. The jam gauge counts those as frames that found no gap, so a flood makes sensors believe in a jam, and then they try two hops in place of five.
3. Lanes make short hops, and among fast sensors short hops make loops. A report that came round again was dropped as a repeat: 1.6% of alarming ones in seed 651109, against 0.5% of ordinary ones.

The journal had had the first of these since the gauges were built, and had put fairness aside because patience "would delay" urgent reports. That holds only for patience from the start.

## Options

The odds ratio is Mantel and Haenszel's, over the detector's own cells, in the first 3 or 15 minutes of a seed.

| Change to routing | 1400440 | 1400525 | 651511 | Every pressure alarming, two seeds: p99; busiest sensor |
|---|--:|--:|--:|--:|
| None | 14 | 6.9 | 7.9 | 1.6 and 1.3 s; 0.76 and 0.55% |
| Leave withdrawn frames out of the jam gauge | 4.8 | 8.7 | 5.4 | 1.3 s and never; 0.79 and 1% |
| Where haste fails, start again as an ordinary sending | 0.7 | 1.3 | 3.1 | 1.2 and 1.2 s; 0.47 and 0.56% |
| Both | 2.0 | 2.4 | 2.8 | 1.2 and 1.3 s; 0.53 and 0.64% |
| The second, and the same on coming out of a loop (chosen; with repeats paced too) | 0.9 | 2.1 | 0.4 | not taken |

I had expected the false jam to be the bug to fix. It is the only brake on urgent traffic in those floods, and without it the relays run out of budget, so it stays.
Starting again costs no air overall, since a first sending that arrives saves a resend, a plea and its couriers.

On paper only:

- **Relays confess each sending that they give up, and it is left out.** A dropper would confess too, and be safe for good.
- **Ordinary decoys that travel as urgent.** One in twenty gives too few controls, and relays can read the value.
- **A third gauge.** It would be fitted to this routing, like the first two.

With first sendings fair, both gauges could go. Replays of floods picked for fast sensors, water and sparse layouts then raised one alarm in 73 hours, and two in 95 at 30 times the allowance.

## Then the routing changed again

The same afternoon, relays began to [pace repeats](pacing-repeats.md), and to refuse resends and couriers' reports while they still carry first sendings. On a draft of that, the relay test raised 8 false alarms
in 15 hours, naming honest relays at 99%. No fairness can be had there: refusing those first is the purpose.

| Repeats count | False alarms on the draft | 3 relays in seepage: median drop | In a flood |
|---|--:|--:|--:|
| Always | 8 in 15 hours | 7 | 19 |
| Never | 0 in 21 | 18, and 3 of 8 unnoticed in 10 minutes | 26 |
| Below 40 alarming readings a minute | 2 in 22, both beside a flood | 7 | 26 |
| Unless a sensor there says that it has refused a report (chosen) | 0 in 71, on a later draft that gave 2 without the rule | 6 | 19 |

This is the confession again, but it can excuse only what the protocol lets a relay refuse. A liar gets the second row: on the later draft 3 such relays in seepage were found by drop 13 at the median, in all 8 attacks. The word is set where a relay turns any report away, whatever the reason,
so a new rule for shedding needs no change in the detector. It is written as a failed hop to the sender itself, which earlier versions parse and ignore.

Resends have no second start, so they are now always given a loss of 60% or more. That cost 3 relays in a flood one attack in thirty. Leaving them out altogether cost no more speed, but framers were no longer named in place of their victims.

The word is too freely given in the end-to-end storm, where 3 relays in seepage in the long layout now take 51 drops, against 16 if it is ignored. Giving it only for sendings that a test could count did not help there,
since fresh alarming resends are refused too. Two words, one for resends and one for couriers, would be the next thing to try.

## Dead ends

The one alarm that was left came from 60 sensors in a subregion, with a void between some of them and their primary. Their ordinary readings got round by the neighbouring node, which counted as a sign that the way was open.
Now only an arrival at the primary does. In about 100 sparse hours at 100 times the allowance, that left one alarm. Doubting every note that came late or by a backup left two, and four if it replaced the rule for dead ends.

## Result

All 12 failing floods and 13 failing campaign seeds accuse nobody at `4b56b0f`, nor do the 140 seeds from 3000000 to 3003614 that draw long paths. The rest is of fresh seeds.

| | Before, at `5eafead`'s routing and detector | After, at `e0c39fb` |
|---|--:|--:|
| False alarms in floods | 20 in 593 hours | 2 in 153, and none in 345 at `4b56b0f` |
| Of 180 attacks in seepage, alarmed by drop 15 | 177 | 174 |
| Of 90 in a flood of a third, by drop 25 | 89 | 86 |
| Of 180 in a flood of a half, by drop 25 | 166 | 165 |
| Median drop, 40 relays: a deep flood; fast sensors | 57; 20 | 20; 32 |

Attacks were cut short at 10 minutes or 120 drops, with seeds from 900001 before and 920001 after.

Seed 960031 is a wet boil whose own water swallows a quarter of its reports, more than the leeway for patches allows. In 960012, alarming first sendings found no next hop after a failed one, 11 times in four minutes. Neither is fixed.

## What it cost

Some of the old speed was borrowed from the skew. In a flood of a half, 0.8% of alarming first sendings were lost honestly, and now 0.4%. Among fast sensors it was 3.8%, and is 1.0%. Those losses had counted towards every true alarm too.
The new detector, replayed on logs of the old routing, is as fast as the old one in a flood of a half.

To win some of that back, a bet now pays no toll for its first 600 targets. On one set of logs that took floods of a half from 158 attacks of 180 to 163. With no toll at all, 257 hard hours had raised no alarm.
But seed 960012 is quiet without this grace, so it is the first thing to take back if a larger study misses the target.

## Tests that pass by luck

`TestAlarmsSurfaceInSecondsWhileThePrimaryIsDown` failed on the first draft, with 4 late readings in 300 where it allows three. Over 20 seeds the code before it failed half, with 95 late readings in all against 101. They come after four minutes,
when failover has used up the relays' budgets. The chosen design passes its seed, which shows nothing either way.

`TestAttack/flood` wanted the subregion two away from the attack to be `complete`. A sensor that the jam silences for minutes could have walked there, so it rightly lists that slot: in 1 seed of 40 before, and 2 after.
The test now asks that nothing which was really taken there is missing.
