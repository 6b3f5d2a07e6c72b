# The thresholds of alarms

[The manual](../docs/alarms.md) explains the alarms. These are their thresholds, and the study of drowned sensors, as of `fea7ed1`.

## What makes one alarm

Troubles of one kind that overlap in time are one alarm if their subregions are neighbours; for silence and danger, up to two apart. Storage and control
processes that fail within 5 s of each other are one `node-down` alarm wherever they are, since a machine's nodes are never neighbours. So it is with disks.
A process that cannot reach most of its nodes has an alarm of its own, which joins only an outage that began with it just across its shard's border.
An outage's alarm stays open while its subregions catch up, and neither that nor a relapse asks again.

When two alarms merge, the older keeps its id and lists the other's in `includes`. `ack` and `clear` accept either. A list narrowed by
`subregions` asks only the shards concerned, so it may show part of a wider alarm under one of those ids.

A process lists another shard's alarms and operator actions from all that its replicas have ever told it, so changing replicas hides none.
It asks for new alarm events every second, and keeps them on its disk. If no replica answers, it lists them as they last stood, and names the subregions in `unreachable`.

## Silence and maintenance

Sensors fade, reboot and die one at a time. Water takes them in company. A sensor that has missed two slots in a row counts in the subregion
where it was last heard, and an alarm opens for any of these:

| Cluster | Sensors |
|---|---|
| A patch | 3 within one radio range along the levee, last heard within 30 minutes of each other |
| A burst | 5 anywhere in a subregion and its neighbours, within 2 minutes |
| A fraction | A tenth of a subregion's and at least 3, however slowly they went. Where there are 4 or fewer, 2; or the only one |

A patch or burst may lie across any border. An alarm takes at most two periods, the `lag` and a second: 79 s by default. Other silent sensors are on the maintenance list:
`levee maintenance`, `GET /v1/maintenance` and the console. They are gaps in answers all the same.

A length of levee is *sparse* with fewer than 10 sensors in radio range of a point: under 50 to a subregion of the default size. Groups there walk out
of contact with nothing wrong, so:

- a cluster of less than a quarter of the sensors must be silent for 10 minutes;
- a silence alarm for less than three quarters stays open for 20 minutes, so that groups that come and go are one alarm;
- a node that hears nothing by radio gets 5 minutes for each time over that it falls short: 5 minutes with 25 sensors, 20 with 10.

The built-in [scenario](../docs/scenarios.md) `quiet-night` has the ordinary wear against which the [alarm rate](../docs/figures.md) is measured.

### Drowned, or only unheard

A radio path that is full or broken silences sensors just as water does. The living tell the two apart: a digest has many ways to storage and a report has one,
so a failing path leaves slots that are known only by their digests. Drowned sensors leave none.

The path is *clear* if at most a tenth of the slots heard of in the last two periods lack their reading, in the subregion and in each neighbour.
It is not clear either if four within one radio range do, and they are a third of those there: one worn relay can cut off all behind it.

| The cluster was silent | The alarm says |
|---|---|
| While the path was clear, and reports got through from both sides of them, within radio range | They "stopped reporting. Drowned sensors can mean a breach" |
| Only while it was not | They "are unheard", and that it is not known whether they have drowned. It asks again if the path clears and they stay silent |
| In a subregion with under half the default density | The same, since groups there can walk out of contact |
| Where nobody is heard around them, or after being heard only by their digests | The same, since a break in the chain of sensors would look alike |

Both open equally soon. A sensor whose digest has been [carried along the levee](../docs/protocol.md#carrying-alarms-along-the-levee) is alive, and does not count.

`levee study drowning --seed 301 --seeds 6` kills from a 30 m patch to nine tenths of a subregion in 24 simulated runs of each setting, and nobody in six more.
A third of the layouts have half the default density. The outage is of that subregion's node, and lasts 8 minutes.

| Setting | Alarm after: median; slowest | Came to say "stopped" | Said "unheard" while all lived | Said "stopped" while all lived |
|---|--:|--:|--:|--:|
| Storm | 51 s; 71 s | 18 of 24 | 3 of 30 | 0 |
| Flood of 0.5 to 0.95 | 50 s; 205 s | 13 of 24 | 12 of 30 | 0 |
| Outage | 429 s; 681 s | 16 of 24 | 0 | 0 |
| Outage in a flood | 334 s; 756 s | 8 of 24 | 5 of 30 | 0 |

### Silence in an outage

A missed slot counts only if the control center would have heard the sensor. A subregion is *within earshot* while its own node
answers and its log has been read. A node that hears nothing by radio still counts, since its sensors may have drowned.

| The sensors were last heard | They alarm |
|---|---|
| Out of earshot, as under a lost cell tower or during a cut from the control center | Not until it is regained. The times below then count from that moment |
| Within two subregions of an outage, during it or for as long again afterwards | After 5 minutes and the `lag`, since relays that have spent their transmit budget refuse reports for that long. Sooner if their path has been clear for two periods |
| There, and they are a third of a subregion's | After the usual two slots |

While one node is out and its neighbours work, its sensors' reports take a *detour* to them. Relays shed those reports first, so only a mass silence alarms before the repair.
How large it must be depends on the detour's load, which follows from the layout, the period and the transmit budget.
Digests that are being carried along the levee add to it: a flood of a third makes a light detour heavy, and each sensor that is heard that way excuses one that is not. It is too heavy whenever a neighbour's own path is not clear.

| Load | With the default period and budget | What alarms before the repair |
|---|---|---|
| Light | Subregions of up to 600 m, between two others | A third of the sensors after two slots, or two thirds once the node has been out for 2 minutes. A third after 5 minutes and the `lag` |
| Heavy | Up to 900 m between two others; 400 to 600 m at an end of the levee | Over half of them, after 5 minutes and the `lag` |
| Too heavy | Longer subregions | Nothing but `node-down`, since most living sensors can stay unheard |

Where the load is not light, the third in the first table is two thirds, and "as long again" is three times as long.

An outage never closes a silence alarm. A control process that starts must listen for two periods and the `lag` before it raises one.

## Late alarms

**Every reading is judged, however late it arrives**, on every window that holds it and by the rules of its time. If a rule was met while links or
control processes were down, the readings raise an alarm with `late: true` once they are in:

```
late-danger-2-1  danger (action, late) in subregions 2-3, km 1.001-1.999, opened 2027-01-05T12:15:17.057Z, OPEN
  Readings that arrived late show danger from 2027-01-05T12:06:11Z to 2027-01-05T12:13:43Z. 196 of 380 pressure readings in subregion 3 were above 80 kPa over 2m.
```

- `during` and `history` say when the rules were met, and `opened` when that was found. The [report](../docs/queries.md#hand-over-to-the-next-shift) shows the danger at its own time.
- It goes to the webhook, and stays open until it is acknowledged, even if the water has gone. `levee_danger_level` is only about the present, and leaves it out.
- A backlog makes one alarm for each flood. More of the same flood asks again only if it reaches another subregion, the `action` level, or a peak higher by half.
  If the flood is still there, or had an alarm before the outage, the two are one alarm.
- A backlog brings its alarming readings first, and those alone would meet any share. So a window counts at once only if it meets the rule even with the missing
  readings calm. Otherwise it is judged as it is when the backlog has stopped for 30 s, or after 5 minutes at most.
- Readings open an ordinary alarm instead if they are less than a minute late, or if the rule is still met over its last `over` when they arrive. That alarm is dated by their arrival.
- While late readings keep coming, they are judged together, with a pause of 10 to 30 s between rounds.

**No clock and no other replica can keep an alarm back.** A process whose [clock is wrong](../docs/storage.md#clocks) goes on judging, by the storage nodes' and the sensors' time.
If every server is fast together and [the sensors have not shown it](../docs/storage.md#clocks), the readings look old, and their alarm is late. Its `opened` and `raised` then bear the wrong time, but `during` and `peak` do not.

## Inside an outage

Only alarming readings are [carried](../docs/protocol.md#carrying-alarms-along-the-levee) out of an outage, each as a band with no position. That cannot prove a rule about a length or a mean.
Such a rule counts as met if it may be, and chance does not explain what was heard. The alarm's `reason` then says what is not known.

| Rule | Is met by carried readings when |
|---|---|
| `within`, for sensors that cannot have gone half a radio range since they were last heard | It is met at the places where they were |
| `within`, for others | It would be met if they all lay in one length, and there are more than calm weather gives: 20 over 2 minutes at the default size and limit, and fewer for a higher limit |
| `rise` | The mean of the 20 highest gains that much from one half of the window to the other, by six standard errors |

Whatever those leave open is judged after the repair, as a late alarm.

## Orders that wait

Actions count in the order in which the control center took them, whichever replica carries them out and when. This goes for `ack`
and `clear` too.

| Where it waits | What happens |
|---|---|
| In the socket of a stalled process, sent by the command line or the Go client | They send the body only on `100 Continue`, so an action that they have given up is never carried out |
| The same, sent without `Expect: 100-continue` | For 2 s after a stall of half a second or more, the process refuses it with 503 |
| Inside a process, or on its way to another shard | It keeps its time. A sensor's order that a later one has overtaken gets 409, or has no effect |

A program that sends actions over a network that can hold a request back, and moves on without a reply, should send that header too.
