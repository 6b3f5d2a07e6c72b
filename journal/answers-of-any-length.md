# Answers of any length

## The problem

An answer was made whole in memory, so it was capped at a million rows and 200,000 subregion-hours. "Above 80 kPa" over a month of 16 subregions was refused after 11 s of work, and so was its mere count.
Exporting that month took 240 requests, each with a label of its own.

## One label for rows that are read later

The label must come first, and hold for rows that are read minutes afterwards, perhaps by another shard.

| Option | Why not |
|---|---|
| Labelled pages | The caller must add up labels and join gaps, and no page speaks for the whole |
| A snapshot of the store | A slow reader would pin it, in every shard. Live pages are not in it |
| Spool the answer to disk | 12 GB for one request, on the disk that keeps the readings |
| Break off at any change | Late readings arrive all the time, so no window up to the present would ever finish |
| **Count, then read again** | Chosen. None of the others was built |

The first pass gives the label, the gaps and each part's number of rows. It keeps only the rows newer than `lag`. The second reads slices, with no probe and no state at the other shard, so either replica will do.
A reading that has arrived in between was a gap or pending in the head, because every owed slot is accounted for. It is left out, and the answer stays exactly that of its first moment.
Any other change, such as expiry, a revocation or a second version, alters the count, and the answer breaks off. A loss and an unlisted gain of the same size in one part would go unnoticed.

An answer is first tried in one pass, and goes this way only on passing 200,000 entries. So small answers take the path that they took before.

## A cut-off file must not parse

HTTP shows a missing last chunk, but `curl > file` and `levee query > file` leave the file. An Arrow reader takes the end of any batch for the end, and a CSV reader any line. So each piece's last byte is held back until the next piece,
and a known break ends with its reason inside an unclosed quote, or half an Arrow message. If the writer is killed, a CSV only lacks its `end` line.

## Waiting

A client asks a second replica after 450 ms of silence and gives up after 15 s. A longer time-out would hide a process that hangs. Instead the work itself sends the status 102 as it gets on.
That is only for clients that ask, since others may take it for the response.

## Figures

16 subregions and 30 days with a flood, outages and dead sensors. Server, network and client share 3 cores of a busy machine.

| Request | Before | After |
|---|--:|--:|
| Above 80 kPa as CSV, 1.4 million rows | refused | 0.45 s |
| Every pressure as Arrow; as CSV (137 million rows; 5.3 and 12.6 GB) | 240 requests | 8.8 s; 18.6 s |
| A series of 691,000 steps | refused | 2.4 s |
| The command line's memory, for "above 70" in any format | | 67 MB |
| Live p99: alone; on duty beside four exports; a viewer's beside them | | 11; 15; 26 ms |

At first one helper at a time read rows, and only the encoding was spread. Slices that are cut by the count can be read side by side. In three runs taken in turn, three days of all rows went from
2.11, 2.21 and 2.46 s to 1.89, 1.97 and 2.19 s. "Above 80" did not change (0.42 to 0.62 s both ways), as the cores were full already. The gain on many cores, or with a distant shard, was not measured.

Thirty readers at 100 kB/s each took room for a full set of helpers, which filled the memory for answers: six were refused and two cut off, though no live query suffered. A long answer now gets its share of the helpers, and all thirty are served.

## What is still bounded

Gaps are kept in memory, since the totals must count each silent slot once across parts. A week's window while a backlog drains can have more than fit. The command line and `Client.Series` keep a whole series: 1.4 GB for those 691,000 steps.

## Wrong guesses

- I dropped the counts from an answer when it is concluded, so that clients would not get them. Overviews read them after that, and said that no part had a reading. The recorder and the comparison with DuckDB both caught it.
- Slices were asked for even where a part had no rows, so one dead shard broke off every long answer, instead of making its own parts `unavailable`.
- The usual 10 s for a reader that takes nothing seemed enough. Two downloads by `curl --limit-rate` were cut off within a minute, and no longer were once a long answer's reader had ten minutes.
