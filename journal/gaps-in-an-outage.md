# What an outage's gaps cost

## The problem

In the surge a quarter of the flooded links are out for three minutes. Each such subregion then has hundreds of gaps: carried bands, and the silences between them.
On real machines control rose by 0.8 core, shed the staff's queries, and streams were silent for 90 s. Every round, overview and `latest` made all the gaps anew, and sent them to its gateway.
In the profile a quarter of the time went to growing and collecting their lists.

Reading the path showed two things that no profile of one shard did:

- **Each gap crossed with its reason in full.** The packed form remembers 64 texts. In an outage each part has a reason of its own, and the parts came first. So a gap took 108 bytes, and not 20.
- **A shard with more gaps than its share was asked twice**, and those second questions go one shard at a time. In a nation the share is 40,000, which a longer or wider outage passes.

## What was built

| Change | Why it is right |
|---|---|
| Lists of gaps take their room from pools, by size | An answer that is recycled was never read again |
| The table of texts begins again at the gaps | Both ends take the same walk |
| A part asks its neighbour's kept list whether any carried digest is disputed, and no longer looks each one up | That list ends with any change to the sensors' tracks |
| Carried slots are dealt out by phase before they are sorted | |
| A recent period without a page is not looked for on the disk | All recent pages are in memory |
| **Counts.** For an overview, and for `gaps=count`, the shard concludes the sensors that are its alone, and sends numbers | `reconcile` and the totals treat each sensor by itself. Those within reach of a border still cross as values |
| **Sheets of gaps.** For a round it does the same, and packs those gaps into sheets. It leaves out the ones that the gateway holds | Each gap is in exactly one sheet or in the list, and two sheets are the same only if their bytes are |

## How to cut gaps into sheets

Rows go by period, since new ones come at one end. That does not suit gaps: a silence grows by a slot each period, wherever it began. Only the last was built.

| Cut | Verdict |
|---|---|
| One sheet a part | With 100 silent sensors, some gap changes in four rounds of five |
| By the period in which a gap begins | The two or three changes of a round lie in as many of the outage's six periods |
| Silences with open ends, which the feed cuts to its window | The shard could share them among streams. But the feed would make gaps by itself: a second implementation of what a label rests on |
| By phase | The window's ends and the watermark each pass one phase at a time. So a round changes about two of 16 sheets, whatever the outage's age |

A sheet holds gaps exactly as the plain answer lists them. So no change needs a case of its own, and any way of dividing them gives the same stream.

## Each change's gain

The benchmarks are in `internal/ledger`. A flooded shard of 200 subregions has had 50 links out for three minutes, and half of those digests are carried: 27,000 gaps.
Times are in ms, the median and range of three runs in turn on a busy 32-core EPYC machine. Under a fifth means little.

`BenchmarkOutage` is the shard's work for a query about all of it, with one change taken out at a time:

| | An overview | A round of its own stream | Garbage, MB |
|---|--:|--:|--:|
| All changes | 6.8 (5.7-7.2) | 7.8 (7.4-8.5) | 0.9 |
| Without the pools | 14.4 (14.1-15.1) | 15.8 (13.0-16.8) | 18 |
| Without the neighbours' lists | 7.2 (7.1-8.9) | 8.1 (7.3-8.4) | 0.9 |
| Without dealing by phase | 6.5 (5.9-7.2) | 8.5 (7.5-8.7) | 0.9 |

The last two are within the noise. They stay because in the profile each took about 1 ms less. The benchmark's disk is in memory, so it does not show the search for pages, which was 3 to 4% of a real process.

Counts took that overview's reply from 548 kB to 8.6 kB, and left the shard's time as it was: 6.8 and 7.0 in one run each. Before the table of texts was mended, the reply had 2.9 MB.

`BenchmarkOutageBetweenProcesses` is that shard's part of a gateway's round:

| | At the shard | At the gateway | Reply, kB |
|---|--:|--:|--:|
| A list, with each reason in full | 10.1 (10.0-10.8) | 9.3 (7.6-10.1) | 3,195 |
| A list | 5.8 (5.6-6.3) | 5.1 (4.7-5.7) | 601 |
| Sheets, all interned and then abridged | 10.9 (10.0-12.3) | 1.8 (1.6-2.1) | 95 |
| Sheets, of which only the changed are interned | 8.1 (7.7-10.0) | 1.8 (1.7-2.0) | 95 |

The first row is from a slower minute, in which the second was 6.3 and 5.4. A gateway's feed now keeps about 25 bytes for a gap, where it kept 160.

On real processes, `levee bench surge --subregions 40 --warmup 2m --for 6m` broke no promise in 48,594 answers and 14,624 labels, which were at most 0.71 s apart.
With `--set deployment.shard_size=10`, and so with gateways, it broke none in 48,487 and 14,600, at most 0.67 s apart. Only four links are out in those, so they show that answers are right, and not what a nation costs.

## How it is tested

`TestCountingGapsAtTheShardsChangesNoNumber` and `TestAStreamWithSheetsOfGapsHasThoseOfThePlainAnswer` hold made-up answers of three shards against the unabridged ones, with rounds that overtake each other and shards that miss one.
`TestAStreamEqualsThePlainAnswerInAFloodedOutage` does so at each label of a simulated network. With two sheets of one length taken for the same, both tests of streams failed at once.

## What went wrong

- **Skipping the disk for every unlisted page** failed `TestADamagedLedgerIsNeverAnsweredFrom`. If a subregion's list of pages is lost, that search is what finds its old readings. Only recent periods skip it now.
- **Sheets save little CPU in sum**, and at first cost more than they saved. They move it from the gateway, which has all flooded shards' gaps, to the shards, and they save bytes and memory.

## What stands in the way

[A later entry](gaps-once.md) deals with what follows.

**A shard still makes every gap for every query**, at about 200 ns each. Its own streams still keep theirs as a list, at 160 bytes each. A part's gaps are not shared among streams, since they depend on the window, the watermark and the range.
The next step would be to keep the cuts of each phase with the view, so that a query makes only those of the phases that its window has moved in. But any report from next door ends a view, about seven times a second in a flood, so views would first have to end by sensor.
