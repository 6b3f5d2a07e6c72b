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


## How it is tested

`TestCountingGapsAtTheShardsChangesNoNumber` and `TestAStreamWithSheetsOfGapsHasThoseOfThePlainAnswer` hold made-up answers of three shards against the unabridged ones, with rounds that overtake each other and shards that miss one.
`TestAStreamEqualsThePlainAnswerInAFloodedOutage` does so at each label of a simulated network. With two sheets of one length taken for the same, both tests of streams failed at once.

## What went wrong

- **Skipping the disk for every unlisted page** failed `TestADamagedLedgerIsNeverAnsweredFrom`. If a subregion's list of pages is lost, that search is what finds its old readings. Only recent periods skip it now.
- **Sheets save no CPU in sum.** I had expected them to. They move it from the gateway, which has all flooded shards' gaps, to the shards, and they save bytes and memory.

## What stands in the way

**A shard still makes every gap for every query**, at about 130 ns each. Its own streams still keep theirs as a list, at 160 bytes each. A part's gaps are not shared among streams, since they depend on the window, the watermark and the range.
The next step would be to keep the cuts of each phase with the view, so that a query makes only those of the phases that its window has moved in. But any report from next door ends a view, about seven times a second in a flood, so views would first have to end by sensor.
