# The radio's timings and thresholds

[The manual](../docs/protocol.md) explains the sensor protocol. These are its constants and those of the simulated radio, with the reason for each, as of `fea7ed1`.

## Routing

There are no routes to maintain. Each beacon gives its sender's position, velocity and load, so neighbours dead-reckon
it until the next one. The plan says where storage nodes stand. A report goes to the primary of the subregion where the
reading was taken, wherever the sensor is by then.

Where sensors can cross a radio range in one period, each checks its course every 3 s. If it has strayed by a fifth of its reach, and one of its
own hops has failed in the last period or a neighbour has used half its budget, it sends a new beacon. In such a network that costs some readings their second witness. Relays there have [three further prices](bugs/x-budgets-spent-on-stale-courses.md).

A sensor within [reach](#reach) of the destination sends straight to it. Any other picks the cheapest neighbour that is nearer. The price is the
distance left, plus:

| For a neighbour that | Because |
|---|---|
| is more loaded than the other candidates (`spread` only) | The last hop would otherwise fall on a few sensors. A resend to the primary ignores load, since a relay that drops reports is idle |
| is beyond reach, or near its edge by an old beacon | The link is poor, or the neighbour may have left |
| gains less than a fifth of the reach | Short hops cost as much as long ones, and can loop |
| failed to acknowledge a frame in the last 4 s | Loss comes in bursts |
| has strikes: it took reports that got no receipt, or were resent after it returned one | It may be dropping them. A strike fades in 20 s |
| took an earlier sending of the same reading | A resend must go another way, at every hop |
| wakes late, for an urgent report | Each 50 ms of waiting is priced as a tenth of the reach |
| is outside the report's lane | See [Alarming readings](#alarming-readings) |

When a link fails, the sender tries another neighbour, five in all. With none ahead it solicits beacons, and allows
the report one step that gains no ground. After that it drops the report, and the origin resends. An urgent first sending [starts again](../docs/detection.md#what-routing-owes-the-detector) as an ordinary one instead.
A sensor introduces itself soon after power-on, and solicits if it must send before it has heard anyone.

| | Always on | Asleep, where a shared slot carries one beacon |
|---|---|---|
| First beacon | Within 0.8 s | Within a quarter of a period |
| A solicitation is answered by | Every neighbour | About three of those ahead |
| The step that gains no ground | Waits for the answers | Goes at once |

Relays remember each report for 10 s, and its receipt retraces the hops. Receipts that share a hop share a frame, and a copy of one goes no further.
If a hop fails, the frame takes a detour through a neighbour of both ends, up to three times.

### Reach

Links may get worse towards the edge of range. Nothing tells the sensors so: each learns its *reach*, the length of hop that works well.

1. Every neighbour sends a beacon with each reading. On hearing one, a sensor notes whether it heard the last, and how far apart the two were then.
2. A straight line through about ten minutes of these gives the further loss at the edge, against short links. Weather that strikes all links alike does not count.
3. Its beacons tell this measure, and it goes by the median of its neighbours' measures. That settles about two minutes after a whole network starts.
4. The reach is where the further loss comes to 17%. It is the whole range without a [fringe](../docs/scenarios.md#radio), and about two thirds of it with one of 0.5.

Relays, couriers, sure witnesses and the wait for a receipt all go by the reach. Longer links still serve where there is no better one, and for a resend's last hop.

## Receipts and resends

A receipt is the primary's tag over the report's hash, XORed with that of either backup. A relay can make neither, and the
primary cannot make the second. Each sending is encoded and tagged afresh with its attempt number, so each has its own receipt.

A resend before the receipt could have come only loads the air. So after each of its first two sendings, a report waits at least for:

- the radio's round trip, from the distance and the schedule: about 0.2 s a hop asleep, and 15 ms always on;
- storage's batch: 1.3 s, or 0.45 s if the report is urgent;
- the backhaul: the median of how late the sensor's last seven genuine receipts were, up to 1.5 s.

Later steps keep their own pace, but none goes to a backup while an earlier one is still on its way there. The times below are the shortest.

| Seconds after the reading | An ordinary reading without a receipt |
|---|---|
| 0, 2 | Goes to the primary |
| 4 | Goes to the primary, and its digest is broadcast again as a *plea* |
| 6 | Goes to the nearer backup |
| 8 to 16 | Goes every 2 s to the primary or a backup, with one more plea |
| later | Joins the backlog |

A backup that logs the report answers with a *custody note*. The reading is then in answers, so the quick attempts stop. The
sensor keeps it until the primary's receipt comes, through that backup or for a later resend.
If the primary did not answer for the last reading, the next one goes to a backup after 2 s. A backup that has answered counts as the nearer one, since the other may be down too.
While its neighbours plead for over a quarter of their readings, or [trains](../docs/protocol.md#carrying-alarms-along-the-levee) run, a sensor takes that for an outage and makes no pleas for ordinary ones.

A sensor that nobody answered for its last two readings only *probes*. Each reading goes once to the primary, and some go to a backup too: fewer as the silence lasts, down to one in eight.
While trains run, one unanswered reading is enough. An alarming reading keeps its usual attempts until both hold, and then goes twice to the primary.

The backlog has one pace for all its readings, so neither an outage nor its repair jams the air.

| The backlog | |
|---|---|
| Order | Alarming readings that no node has logged, then ordinary ones, then those that lack only a receipt; the newest first. The last kind rests for up to 6 minutes after an outage |
| Packs | Old readings ride behind a fresh ordinary report, or behind the newest of their own. See [packs](packs.md) |
| Destination | Whichever of the primary and its backups is nearest now, and every third time another. Only the primary, once a backup has custody |
| Pace | A pack every 20 s, or slower in proportion in a subregion of over 200 sensors. Each that gets no answer adds 20 s, up to 80 s, or 10 minutes while nobody answers or only a dead primary could |
| Buffer | Four hours. It gives up readings in custody first and alarming ones last |

Every report also lists the bands of up to four earlier readings that no storage node is known to hold. A fresh one lists the last four, alarming ones first.
Any room left is for the oldest whose bands no node has yet. A band settles every query that it lies outside, so such a query is `complete` long before the backlog is empty.
A quick resend names the first hops of the sendings that failed.

## Witness records

A digest is the sensor, period, band and subregion under the origin's tag. It names no witnesses. It gives a *window*, and
every hearer whose own report is due within it carries the digest. The origin knows its neighbours' sampling phases from the roster, and makes the
window just long enough for `witnesses` of them, of whom four should still be in reach. In the default layout that is about 8 s.
Where neighbours are few it grows to a whole period.

| Encoding | A block of eight records | Carriers |
|---|---|---|
| `plain` | About 96 B: each record has its own 8-byte tag | `witnesses` |
| `bitmap` | About 23 B: a bitmap over the roster sent as gaps, five bits for each band, and the XOR of the tags | `witnesses` |
| `exception` | As `bitmap` | Four; `witnesses` for an alarming reading or a plea |

The bitmap needs no neighbour table, so movement costs it nothing. Its gap code adapts to the roster's density.
It stays sound because:

- The carrier's tag covers the block, so a relay cannot strip or change a record.
- A carrier lacks the origins' keys, so it cannot change a band or invent a member without spoiling the XOR.
  A spoiled aggregate is discarded whole: it can make a slot silent, which counts as in range, but never out of range.
- Members ascend strictly. A claim listed twice would cancel its own tag, and the format cannot express one.

A sensor cannot check a neighbour's tag, so one bad digest spoils the aggregate that takes it. These records keep their own tags, and so survive:

- those of alarming readings, and pleas: the only ones that a gap can depend on;
- a digest heard more than a second from its slot's time, with an unusually long window, or beside another from the same sensor.
  A spoiler that reaches for more carriers than its share does one of these, and then spoils only its own record.

## Alarming readings

The origin hurries an alarming reading, since it alone knows whether a receipt has come.

- **Lanes.** Relays fall into three lanes by id. Each sending keeps to one lane where it can, so consecutive sendings share no relay.
- **Couriers.** The origin sends its beacon again, as a unicast, to neighbours from the other lanes. They send the digest at once in a report of their own.

| Seconds after the reading, at the least | Without a receipt |
|---|---|
| 0 | The reading goes to the primary, and two couriers take its digest |
| 0.5 | Again in the next lane, with three couriers |
| 1 | Again in the third lane, and to the nearer backup |
| 2 | Again, with three couriers, and to the farther backup |
| 3 to 15 | About every second; every fourth goes to the nearer backup, with a courier |

If the primary did not answer for the last reading, the first sending goes to the nearer backup too.
When over a tenth of the digests that a sensor hears are alarming, it takes that for a flood. It then asks no couriers until its first sending has gone
unanswered, and one at a time after that. A sensor serves as a courier at most six times a period. It waits one more round trip than the origin would before it turns to a backup.

A reading that still has no receipt has its digest [carried along the levee](../docs/protocol.md#carrying-alarms-along-the-levee).

## Transmit budget

A sensor adds up its own transmit time over five minutes, and sheds traffic before the radio would refuse it:

| Budget used | It stops |
|---|---|
| 72% | Carrying more than two ordinary witness records, and relaying for a neighbour that brings many reports |
| 80%, or 92% in a flood | Resending ordinary reports |
| 91%, or 92% in a flood | Relaying their first tries. Its beacons say so, and neighbours stop offering them. Beyond a pace of 55% and a burst of 33% it takes only packs, and beyond a burst of 42% none |
| 95% | Relaying alarming readings, couriers' reports and receipts |
| 98% | Sending its own ordinary readings, which wait in the buffer |

It never holds back an alarming reading of its own. A *flood* here means that urgent frames have taken a quarter of its budget.

*Repeats* stop sooner, so that first tries keep their room. A sensor sends one only while every stretch of the last five minutes, up to now, is within a pace and a burst. All its traffic counts.

| Repeat | Pace, of the budget's rate | Burst, of the budget |
|---|--:|--:|
| A resend of a fresh alarming reading or a courier's report. Only a flood limits these | 55% | 30% |
| A resend of a fresh ordinary reading | 46% | 28% |
| An alarming reading that is older than `lag` | 55% | 15% |
| An ordinary reading that is older than `lag` | 60% | 5% |

A sensor that refuses one kind refuses those below it too. Its beacons say how many kinds, and neighbours offer it none of them. One that refuses all neither serves as a courier nor asks for one.
A relay also refuses ordinary resends towards a storage node from which four reports in the last 10 s have brought no answer and none has brought one.

A sensor is *jammed* while over 4% of its last minute's unicasts found no clear channel. Resends would keep the jam going, so it then has nothing to do with couriers or old readings,
carries an ordinary reading only on its first two sendings to the primary, keeps to two ordinary witness records, and tries two next hops in place of five.

## Limits

- Neighbours share no keys, so beacons and link addresses can be forged. A captured sensor can attract reports and drop them, which costs resends.
  By forging most of its neighbours' beacons it can also move their reach, between half the range and all of it.
- Relays cannot tell a forged report from a real one. They cap what each neighbour brings, but a sensor that floods can still use up the budgets
  around it. Ordinary readings there then become gaps. It can also keep its neighbours awake, and fill the shared slots that their beacons need:
  three flooders raise the busiest radio to 5% on. Nothing defends against jamming.
- A spoiler costs its neighbours' delivered readings some of their witness records.
- The buffer is in memory. A reboot loses the readings in it, and they stay gaps.
- A sensor may roam at most 30 subregions from its first.

## How it works

**Boarding.** An alarming reading with no receipt after 8 s has its digest carried, or at once if nobody answered for the sensor's last reading.
A custody note does not stop that. The digest goes again 8 s later as a *standby*, by other relays.

**Trains.** A *train* leaves in each direction every 4 s, and takes 3.3 s for a subregion. Its timetable follows from the plan and GNSS time.
Of the neighbours that are well ahead and within [reach](../docs/protocol.md#routing), each train favours others, and every sender favours the same. So digests gather into frames of up to seven,
called *wagons*, the load moves from relay to relay, and a copy meets its original and is dropped. A relay that will not take a train answers with an empty wagon, and the sender tries another.

**Stops.** A train shows its digests to every storage node on the way, unless the node has no power or keeps telling its sensors that it is cut off. A connected node sends them to its leader, without logging them. The leader
checks their tags, and passes them from peer to peer to the shard that answers for them. A journey ends at the second node whose sensors are getting receipts.
No node ever holds a train, so a captured one cannot stop it.

**Stamps.** Relays cannot check a tag, so the origin adds a *stamp* of 16 bits, which is good for one train. It makes each bit under another key, and each relay can check one bit.
Junk is therefore halved at about every hop. A captured sensor gives away the one bit that it checks.

**Room.** A train takes 196 digests. A relay that has used 85% of its budget turns trains away; if the sender has no better relay, it takes a part that shrinks with its budget.
The neighbours that brought digests take turns, and so do the subregions. Between equal turns the highest band goes first, and then the newest.
Standbys fill a train up to 112, and are shed with [resends](../docs/protocol.md#transmit-budget).

**Budget.** While trains run and no backup answers, sensors [make few resends](../docs/protocol.md#receipts-and-resends), and relays give reports no more room than they would a backlog. Outside a flood, first tries and alarming readings keep their usual room. A passing receipt ends that.
A relay stops calling a storage node that has no power, but for one try in 8 s.

| Against | Defence |
|---|---|
| Forged or altered digests | Only the control center has the keys for tags, and it checks each |
| A relay that drops wagons | Each train takes other relays, and a digest has two trains in each direction |
| Junk in a train | A relay drops what has a wrong stamp, and the rest of a neighbour's train once over three in eight do. Turns come before bands. Digests must be recent, alarming and from behind |
| Junk with true stamps | A neighbour may bring four digests of one sensor in a train. It may bring four trains, and then one in 30 s; more where sensors are few |
| Junk where all is well | It goes no further than the second node, and past the first only by relays that have used under 40% of their budget |
| Junk on a backhaul | A node passes on 64 digests a second, and 24 standbys: about 1.3 kB. The control center checks 128 a second for each node |

| Wagon | Bytes |
|---|---|
| Kind, direction, deliveries and whether the sender insists; the train's number; the next stop | 3 |
| Each digest: sensor, period, band, subregion, the mark of a standby, the tag and the stamp | 16 |

## Limits

- Readings within the alarm limits are not carried. A danger that lies wholly within them, such as one for `{above: 70}`, alarms [late](../docs/alarms.md#late-alarms).
- When not all digests fit, the share that an alarm gives is too low, and its level may be.
- Drowned sensors can break the path. With `witnesses: 0` nothing is carried.
- A captured relay drops the trains that pick it, and no receipt tells the sender. Flooders can also use up the budgets of the relays within a few hops. The losses grow with each group that a digest must pass.
- Keys for stamps cannot be replaced, and captured sensors may pool them: 6 know about 5 of the 16 bits, and 36 about 14. A network made by an earlier release has no such keys. Then only turns and allowances hold junk back.
- A retired sensor, or a spare that is not enrolled, is heard again only through a log.
- A control process keeps the digests that reach it, and does not fetch those that it missed while it was down.

## Sleeping

The radio is IEEE 802.15.4 at 250 kbit/s. It is on or off, and while it is off it hears nothing. By default it is on about 1% of the time.
[Radio cost](../docs/planning.md#2-batteries) plots time to surface against battery life.

| Scenario key | Default | Meaning |
|---|---|---|
| `protocol.mac` | `low-power` | Or `always-on`: one channel and no sleep, for sensors with mains power |
| `protocol.wake_interval` | by layout | How often a sensor listens for frames addressed to it, 30ms to 1s. By default 1.5 s over a subregion's length in radio ranges, within 50 to 150 ms |
| `protocol.guard` | 1ms | Two radios meet if their clocks differ by less than half of this. 200us to 10ms |
| `radio.clock_error` | 200us | The most that a sensor's clock is off. It drifts to a new random value every 30 s. Keep `guard` at four times this or more |

`low-power` is low-power listening with phase lock and channel hopping, after the standard's coordinated sampled listening.
Time is cut into slots of 9 ms and the guard. The schedule follows from the plan, the address and GNSS time, so nobody negotiates it, movement costs it nothing, and attackers know it.

| | Who listens | Channel, of 16 | By default |
|---|---|---|---|
| Shared slot, for broadcasts | Everyone | One for all, new each time | Every 170 ms: often enough for 0.2 beacons a slot, within 50 to 200 ms |
| A sensor's cell, for unicasts | That sensor | Its own, new each time | Every 150 ms |
| Follow-up cells | A sensor that was woken in a cell | The same rule | The next four, for retries, fragments and queues |
| All other time | Storage nodes, which have mains power | Their own, new after each shared slot | |

- **To wake** is to start up (0.3 ms) and sample the channel once (0.128 ms). The receiver stays on only if it finds energy, and then to the frame's end, whoever it is for.
- **The sender pays the guard.** It sends a wake-up signal long enough to cover the sample wherever the receiver's clock puts it.
- **Phase lock.** A signal and a link ack each tell their sender's clock. For its last eight partners a radio shortens the signal to 0.26 ms, plus 0.067 ms for each second since.
- **Contention.** Senders start their signals a random number of back-off units early, and the later ones find the channel busy: up to 1 unit for a first attempt, 3 for a retry, 7 for a broadcast.
- **Retries** alternate between the follow-up cells and the next wake-up. An urgent report gives up after the first pair, and takes another relay. If that fails too often, or leads into a loop, its first sending starts again as an ordinary one. A broadcast contends for up to eight shared slots.

A wake-up that hears nothing is no event in the simulator. Each transmission works out who is listening, and the meter adds the idle wake-ups by the second.

## The channel

A station can decode nothing beyond the layout's range. Within it all links are alike, unless `radio.fringe` is set.

| Item | Cost |
|---|---|
| Frame | 6 B physical header, 11 B MAC header and checksum, up to 116 B payload; 32 µs a byte |
| Link ack | 11 B, or 13 B with a clock, 192 µs after the frame. The sender waits up to 864 µs |
| Access to a receiver that is always listening | Unslotted CSMA-CA: up to six checks, after back-offs of up to 5 to 20 ms that grow with each check and retry. Sending starts 192 µs after a check, so two senders in range can collide |
| Between frames | 640 µs, or 192 µs after one of at most 18 B |
| Unicast | Repeated until acknowledged, `retries` times at most. The addressee drops repeats. The sender learns the outcome and the airtime |
| Broadcast | Sent once |

A frame is lost when:

- its link **fades** (below). Link acks fade too, so a frame can arrive and still be reported as failed;
- it **collides**. A receiver stays with the first frame that it hears, and decodes it only if that is 3 dB stronger than all that overlap it on its channel together.
  Strength falls with the cube of distance, so senders interfere up to 1.26 ranges away. A radio cannot hear while it sends;
- it is **missed**, because the addressee was asleep or on another channel;
- the sender finds **no clear channel**, its **queue** is full, or its **budget** is spent. None of these is retried by the radio;
- either station is dead, stranded or cut off. A cut can be one way.

A captured sensor never sleeps, wins every shared slot that it wants, and ignores its budget and battery.

## Measured links

`trace` names a k7 file, as the 6TiSCH simulator's traces are written: one line of JSON, then CSV with the columns
`datetime`, `src`, `dst`, `channel` and `pdr`. A name ending in `.gz` is unpacked. The limit is 256 MiB unpacked.
An empty `src`, `dst` or `channel` means all of them, by the header's `node_count` and `channels`.

A trace has no positions. Range still decides who can hear whom; each such pair then replays one measured pair of
nodes on one channel, both directions, from a random point in the trace. A testbed writes no row when a node heard nothing, so:

- a node that is missing from one of its sender's rounds of measurement delivers nothing until the next round;
- a pair that was measured in one direction only is a one-way link.

Squalls, flood loss and a fringe add to a trace. A link replays the same measured channel whichever one the radios hop to, so hopping gains nothing against fading.

## Meter, budget and battery

The meter counts all the time that a sensor's radio is on: start-ups, idle samples, channel checks, wake-up signals, frames, waits for link acks, follow-up cells, beacons, and frames overheard.

| Figure | Meaning |
|---|---|
| `radio_on.mean`, `.busiest` | The share of the run that honest sensors' radios were on, from 0 to 1. The busiest falls towards the mean in a long run, as sensors take turns near storage |
| `first_death_days` | When the first battery would run out if the run's weather and traffic lasted. See below |
| `flat_batteries` | Sensors whose batteries have run out |
| `busiest_sensor.bytes` | Most bytes sent plus received by one sensor over the run. A wake-up signal counts as the bytes that would fit in it |
| `busiest_sensor.transmit_share` | Highest share of five minutes that one sensor spent sending. The window slides by 10 s. A shorter run is measured over its own length |
| `by_hop` | Bytes, seconds on and sensor-seconds, by distance from the nearest storage node in radio ranges |
| `faded`, `collided`, `missed`, `swallowed`, `channel_busy`, `overflowed`, `over_budget` | Losses by cause; `swallowed` is `report_loss` |

`first_death_days` is a steady-state figure. After the first minute the meter also files each sensor's use under the strip of levee that it is in.
A sensor's long-run current is that of the strips in its territory, weighted by the time that its walk spends in each. One that roams less than two ranges goes by its own meter.
In `storm` on 4 subregions it gives 498, 505, 510 and 511 days after 3 minutes, 10 minutes, 30 minutes and 3 hours. The busiest meter of the 3-hour run would give 492.

**Those days are the radio's alone, and GNSS would more than halve them.** A receiver that draws 8 mA for 1 s in every 30 makes 500 days about 220
(`--set radio.battery.other=0.267`). One that is always on makes them 13.

A sensor whose battery runs out is dead, and no restart revives it. The meter, and so the batteries, start anew with their radio process.
Always on, two AA cells last under six days: set `radio.battery.mains` for such sensors.

The radio enforces the transmit budget (1% of any five minutes by default). That is the operator's choice: no such rule applies at 2.4 GHz.
A sensor that has spent it sends nothing, link acks included. Storage nodes have no budget. Captured sensors are left out of the figures about sensors.

| `radio.battery.` | Default | Source |
|---|---|---|
| `send_ma`, `receive_ma` | 17.4, 18.8 | Texas Instruments CC2420 data sheet (SWRS041), key features. Start-up is charged as receiving |
| `capacity_mah` | 2500 | Assumed: two AA cells |
| `sleep_ma` | 0.02 | Assumed |
| `other` | 0 | A steady further draw in mA, for GNSS, the processor and the probe |
| `mains` | false | If true, batteries never run out |

## Processes

```mermaid
flowchart LR
  S0[sensors] <--> R0[radio 0]
  G0[storage 0 to 49] <--> R0
  R0 <-- frames at the border --> R1[radio 1]
  S1[sensors] <--> R1
  G1[storage 50 to 99] <--> R1
```

A radio process serves the stations whose homes are in its zone, wherever they roam. It decides each of their
frames alone, and passes those within range of another zone's stations to that zone's radio. All connections use
mutual TLS. A storage process can only be its own gateway, and cannot read the simulator's figures or map.
Traffic is batched on a 10 ms tick, and a broadcast goes once to each process with the list of its hearers.
Slots, signals and retries are timed inside the radio process, as a radio chip's driver would, so the tick delays a frame but never makes it miss its receiver.

| Process killed | Effect until it is back |
|---|---|
| radio | Its stations keep running, and their frames fail. They reconnect within a second of its return. Its meter and budgets start from zero |
| sensors, storage | Its stations are off the air: nothing acknowledges frames sent to them |

A paused process's stations still acknowledge frames. On resuming, a radio or sensors process loses those that have
waited more than 5 s, so their machines' clocks must agree to well within that. A storage process's clock may be wrong.

`levee bench` reports how far the simulator runs behind real time (`lag_p99_ms`): how late each sensor's timer fires, and
how late each frame is handled on its way to or from a radio. The tick is part of it. Between machines, so is the
difference of their clocks.

The console's map of positions, routes and radio load comes from the radio processes. It is the simulator's view;
the control center does not know it.

## What the model leaves out

- The current for GNSS, the processor and the probe, and a battery's self-discharge, unless `radio.battery.other` gives them. Each 0.19 mA costs as much as 1% of radio-on time.
- Other users of the band. Wi-Fi would wake samplers falsely, which costs low-power listening more than it costs a receiver that is on anyway.
- Obstacles, and links that reach past the range. A fringe is a straight ramp, the same for every pair of stations.
- Error in positions. Clock error moves a radio's slots, but not the time of a reading.
- Some collisions between stations of different radio processes, within 400 m of a border: a frame from the other side arrives up to a tick late, and cannot spoil one that has ended. `levee sim` has no borders.
- The standard's frame formats for sampled listening. The wake-up signal is charged as airtime only.
