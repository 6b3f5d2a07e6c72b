# Answers with gaps

## The problem

In a storm nearly every answer has gaps, and no benchmark had any. After a restart left 176 in the example answer, its rate fell from about 20,000 a second to 5,800.

`BenchmarkAnswer` in `internal/node/ledger` now times an answer from its watermark to its JSON. With about 200 gaps it took 30 to 40 times as long as with none. The profile showed four causes:

- Gaps were written by reflection.
- The totals sorted every gap, and then divided each one's length six times.
- Each part looked at all 300 sensors that can reach it, once for the watermark and once for its gaps, and worked out where each silent one can have been.
- Each gap with a band searched up to 27 pages for its sensor's last place.

## Each change's own gain

Each row adds one commit to those above it. Times are in µs: the median and range of three runs, taken in turn on two cores of a busy machine.

| Change | No gaps | 209 silent gaps | 192 gaps with bands |
|---|---|---|---|
| Before | 12.4 (12.3-13.5) | 376 (326-417) | 478 (462-673) |
| Gaps, parts and the head without reflection | 9.6 (7.7-10.2) | 171 (157-186) | 388 (360-458) |
| Totals by buckets, with one division | 10.8 (9.5-11.4) | 125 (121-148) | 307 (293-396) |
| A view of each subregion's silences | 9.8 (8.5-10.6) | 61 (60-66) | 408 (188-459) |
| Each note's place kept with its excerpt | 10.4 (8.4-10.6) | 56 (41-70) | 60 (45-122) |
| Times and whole numbers from tables | 9.7 (9.2-12.4) | 44 (34-51) | 61 (50-66) |
| A view of what holds back the watermark | 8.3 (7.4-9.9) | 36 (33-53) | 62 (46-68) |

## Why views

A view is the silences of one subregion and kind over the recent past. A query only cuts its window from them, so all windows and thresholds share one. `label` is still the only place that says `complete`, and the simulator reads the same views.

A stale view could hide a gap, so staleness is ruled out by default: taking the ledger's write lock ends every view. Only the two frequent writers opt out, and a report ends the three views that its sensor can reach. `TestViewsChangeNoSilence` holds views against the long way on random histories, and a planted bug shows that it notices.

## Sharing the gaps themselves

With 200 gaps Levee still gave only 0.74 times PostgreSQL's rate. In a running process they took 28 µs to cut, sort twice, copy, count and write.
We had ruled out keeping a gap's text, since a gap is cut to its window. That was wrong: only its two times depend on the window.

So a view now keeps its silences in order of phase, with the text before and after those times. An answer lists 32 bytes for each, and never makes an `api.Gap`. Dealing them out by period puts them in order.
The totals join a sensor's silences in a hash table, and sort only sensors that are left with several runs. All of that serves any window, threshold and filter.

These are µs in `BenchmarkAnswer`: the median and range of five runs in turn, on one core of a busy machine. In the outage, every sensor is silent and a few digests are carried.

| Change | No gaps | 209 silent gaps | 190 gaps with bands | An outage: 4,800 gaps |
|---|---|---|---|---|
| Before | 11.3 (8.4-13.3) | 42 (35-63) | 58 (40-80) | 1,176 (891-1,466) |
| Shared silences and text, and the hash table | 10.0 (7.4-11.7) | 33 (24-38) | 46 (40-69) | 484 (428-750) |
| [Parts read in one go](path-of-an-answer.md#the-second-round), and the last band's text kept | 7.4 (6.3-9.4) | 33 (24-39) | 42 (34-68) | 507 (457-840) |
| Dealt by period, where those that began inside the window were sorted | 6.1 (5.9-10.9) | 22 (20-31) | 52 (36-74) | 584 (451-1,025) |

The machine's speed varied by half, so a step of under a quarter means little. The last change cannot touch the first or third column.
Switching off only the sharing of text in a running process raised an answer's CPU by 9% (6 to 13). Gaps with bands gained least, since their cause depends on the query's standing and they are still written one by one.

## Keeping the cuts

Two windows cut a view alike unless a silent sensor has a slot between their beginnings, or between their ends. A crowd's windows mostly have one length and end about now.
So a view keeps the result of its fourth cut, and then of every 64th, with the whole text. A part with a filter or a carried digest never uses it.

`25d72119` and the change ran four times each, in turn, on 4 quiet cores with 256 clients. Answers had 180 to 250 gaps.

| | Before | After |
|---|---|---|
| The example, a second | 18,200 (17,800-19,000) | 19,100 (18,900-19,700) |
| Its parts; its JSON, µs, in one profile | 32; 24 | 22; 13 |
| Varied windows, which cannot share, a second | 17,300 (16,500-20,700) | 17,000 (15,300-17,800) |
| `BenchmarkAnswer/dead` on a busy core, µs | 39 (34-45) | 24 (20-29) |

We had guessed 8%, and got 5. Varied windows may lose 2%, which is within the noise. On a calm network, looking for kept cuts took longer than cutting one or two silences, so those keep none.
Gaps now add 11 µs to the parts and JSON of the example, and 17 to the kernel's copying.

## Not built

- **Reading views with no lock at all.** Sixteen parts now take it once.
- **A view of carried digests.** They are a fifth of an answer from inside an outage. Whether one makes a part `suspect` depends on pages that end no view.
- **A shorter text for a gap.** The reason is a third of its 230 bytes, but programs read that field. So 200 gaps still make the answer 2.5 times as long, and the kernel must copy that.
