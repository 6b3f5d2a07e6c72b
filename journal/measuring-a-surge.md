# Measuring a surge

## The problem

[A million sensors](time-0.6.0.md) collapsed in a flood, and nothing in the project could play one. Each run had a scenario of its own, a client that did not check its answers, and figures over the whole run and levee.
Those hide the event that matters: one district in one bad minute has under 1% of a run's alarming readings, and so falls outside its p99.

## The scenario

| Option | Why not |
|---|---|
| List the events for 200 subregions, and resize them | Resizing leaves events where they are when the levee grows, so 5,000 subregions would have a flood of 67. The places would not follow the seed |
| Draw the events once, into the lists of floods and faults | A later `--seed` or `--subregions` would not draw them again, and a cluster's copy would be drawn twice |
| Make it a story | `--for` stretches all of a story, and the ten minutes in which a window fills must not stretch |
| **A section of shares, from which every process draws the same events**, as with wear | Chosen. The places are not in `levee scenario show`, so `levee bench` prints them |

Each kind of event has dice of its own, so sparing the shard moves no slow process. The staff's rates are for every 200 subregions, and not for a shard, so that small shards on one machine get a load in proportion.
A dry query stops at the flood's edge. Without that, a levee of 200 subregions would by estimate send as many flooded queries from beside the flood as from within it.

A `share` of 1 has no finite lift, since the values are normal. Lifting until the rarest draw passes 80 kPa would put the mean at 171, beyond the last band. So the lift is that of 99.9%, and the rest are raised to 80.1.

## The figures

- Time to surface counts by one stream. The earliest of the national center's five would flatter it.
- A stream that had no event for 30 s used to end the time in which readings counted. So the readings of a collapse, which are the worst, were left out. The load now records when it lets go of a stream, and asks again after a refusal.
- A quick overview may be quick because a shard did not answer. So its healthy parts that are `unavailable` stand beside its time, and it is checked against the truth.
- With masking in every tenth subregion, no example query has 16 healthy parts. The watermark's guard is therefore over all the staff's queries whose parts are healthy, which are the narrow ones.
- The repair of a cut ends all of a node's troubles. A slow node whose link returns is slowed again, or a quarter of the flood's slow nodes would mend.

## Wrong guesses

- The first quick run timed only 10 of its 60 seconds of readings, since a reading counts only if the watching goes on for 50 s after it. A surge's load now outlasts its height by a minute.
- `levee check` called every row of a story's roll call wrong: 1,200 of 1,200 in a story of a minute, which `levee bench` had passed. The rows were right. The check gave a real network the simulator's start unless it had a past or had grown, and no reading fell within the story.
- Resizing scaled every target that it did not know as if it were a place, and so turned `site 1` into `site 0`.

## What is missing

Districts are twentieths of the levee in the report alone. Nothing takes over a lost shard, so a surge of several shards misses its guards from a minute after the loss. The staff and the center share the operator's token.
The time from a rule being met to its alarm and its post is not measured. The simulator sends only range queries and streams.
