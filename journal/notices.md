# Notices give an alarm's present state

## The problem

In 0.6.0 a notice was one step of a story, replayed from the records so that every replica would tell the same. That held for one shard and a quick receiver.

- Every replica of every shard that an incident touched posted all of its steps, in order. With 12 shards and a receiver that takes two posts a second, the call for action had not come after two minutes.
- An outage of 3,200 subregions made an event of 119 KB, which was refused for ever.
- A post waited for news from every shard.
- Late records changed a story that had been told, so there were corrections, and a second wording of every alarm to keep old ids.

## The decision

**Compare, and post the difference.** For each receiver, a process keeps a *word* about each alarm: the state that the receiver has had. Twice a second it compares its own shard's alarms with their words.
The event's name follows from the difference, and its body is the present state. There is no queue, so whatever a receiver has missed costs one post for each alarm. A word has 0.6.0's stored form, so an upgrade posts nothing again.

One state can still be several events, such as `opened` and then `acknowledged`. Today's receivers page on one name and stop on another.

### Replicas do not talk about their posts

| Option | Verdict |
|---|---|
| One replica speaks, and its twin asks it what it has told | Not built. It halves the posts, but a twin that is slow, or cut off from the receiver alone, would delay a page |
| Each posts the state as of a fixed moment | Not built. It needs the replay that this deletes |
| **Each waits until an alarm has stayed the same for 1.3 s, or for twice that in all** | Kept. In a surge of 20 subregions, both replicas gave all 36 events the same id |

### When an id must be new

Receivers drop repeats by id, and go by the last event that is left. Suppose that one replica posts a stale `grew` just after its twin's `closed`. If its own `closed` then has the twin's id, the receiver drops it, and has the alarm open for good.

| An id is the hash of | Verdict |
|---|---|
| The body | That fault |
| The body and the body before it | The same fault, one step later |
| The body and every event before it, as in 0.6.0 | Sound. But replicas that have differed once never agree again, and a slow receiver makes them differ |
| **The body, and the id before it only if that event may have arrived after this state began** | Kept. No replica can post a state before it began, so otherwise the order is known |

`TestTheLastEventIsTrueWhateverEachReplicaBelievedBefore` gives two replicas late and false records, restarts and lost replies. In 500 seeds it found one hole. I had forgotten the word of a withdrawn alarm at once, so its return had an old id. With words kept for an hour, 6,000 seeds pass.

### Gravest first, among shards that know nothing of each other

A process has one post in flight, and up to four if replies take over a second. A graver one never waits for those. That orders one process's posts, but 24 of them share the receiver.
So after a `429`, a call for action comes back when it was told to, and the rest give way for longer: up to 8 s for a warning, 16 s for a node, and 30 s for what asks for nothing.
With 12 shards that have 240 lesser alarms waiting, the call for action arrives within 15 s in each of 20 seeds.

Two replicas take alarms that are equal from opposite ends. So when all 13 blocks of a district call for action together, the receiver has each within 10 s, and the repeats afterwards.

### Pacing a desk

[The gate](cells-gate.md#what-the-next-step-must-add) left this to the notices: water that hovers at a limit asks all the time, in some cell of some block.
A desk that has had no call for five minutes is called at once. After that, asks wait for the next multiple of 90 s, so the shards of a district call together. A minute would make eleven calls with the first.

The gate proposed that an ask goes at once if it is graver than the desk's last call. A second block that reached `action` would then have waited up to 90 s behind the first, and that is a call to evacuate another 10 km.
So an ask goes at once if it is graver than the desk knows *that alarm* to be. The price is that water which hovers just under `action` can call once more for each block, which may be over ten in the first ten minutes.

## What it gives up

- `merged`, and the steps between two states.
- A replica that was away announces each open alarm under an id of its own, and so does a standby that wakes. Of an alarm that came and went meanwhile it posts only `closed`, and only for an hour.
- The list of open alarms after a lost disk is one shard's. A receiver of 0.6.0 would close the other shards' alarms by it, so in a network of several it has another name, which such a receiver ignores.

## Figures

| | 0.6.0 | Now |
|---|--:|--:|
| The call for action, with 12 shards and a receiver that takes two posts a second | Not in 120 s | 1 s after it was listed |
| The largest event when 3,200 subregions lose their storage | 119 KB | 4 KB |
| Posts of one event | Two for each shard that it touched | 2 |

`levee bench surge` gives each district a receiver that takes two posts a second. One run had 24 subregions in 4 shards and 3 districts, two thirds of them flooded, with a light load, for 12 minutes and with seed 8812.

| | Target | That run |
|---|--:|--:|
| From a rule being met to its alarm, worst of 10 | 10 s | Under 1 s |
| … to the post that calls for action, worst of 5 | 15 s | 2.0 s |
| … to that of a warning | | 3.0 s |
| Calls to one desk in ten minutes | 10 | 7 |

The truth is searched by the second, and alarming readings overtake ordinary ones, so an alarm often comes before the truth meets its rule. That counts as no wait. A district there had two blocks, and not 13.
Its 39 events took 69 posts.
