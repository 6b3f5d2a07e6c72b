# A share for every lane

## The problem

[Fair admission](fair-admission.md) gave clients on duty strict priority, and the console uses a token that is on duty. On 0.6.0, 100 `latest` a second on that token had 91% of a viewer's cheap queries refused, and left a viewer's stream without a label for 8 to 10 s.
A stream's rounds had their own throttle in the shedder, but queued for a core with any crowd, and at other shards they were ordinary queries.

## Options

| Option | Verdict |
|---|---|
| A dear query is not on duty | Staff would then wait behind a crowd for a day's window. And the estimate of cost knows nothing of floods. Not built |
| Weighted shares of the time | The same in the long run, but a query on duty would wait for others' turns to end. Not built |
| Lanes in order, each with a floor | Chosen. A lane takes what those before it leave, and a quarter of the cores whatever they do |

The order is rounds on duty, queries on duty, other rounds, other queries, and the rest of long answers. The floors can add up to more than the cores, but only while several lanes are full.

## What else shut cheap queries out

The floors alone were not enough. With 200 answers of 25 MB offered each second on the operator's token, 31% of a viewer's example queries were still refused, and 5% of those on duty.

- The rest of a long answer is never refused, and it waited in the viewers' lane. Its helpers expect no cost, so every real query looked dearer than the average, and was turned away. It has its own lane now.
- Large answers on duty took all the memory, and the first in line for more kept small ones out. Large ones now leave an eighth to small ones, and those on duty leave a sixteenth to the others.
- Those on duty may hold the ledger's writer up a little beyond the share of all queries. While they did, nobody else was given a core at all. The others now keep their floor meanwhile.

Rounds used to be shed together with queries whenever there were more of them. They now give way only after queries have, and while they do, new streams are refused.

## Figures

A flooded network of 32 subregions, with the load on the same 4 cores of a busy machine, for 12 s each. Beside each load, a viewer and a client on duty ask 20 example queries a second, of 2.7 MB, and each has a stream. Answers were not checked here.

The runs of 0.6.0 and of this release were taken in turn, but this release's answers are also much cheaper, so the first two loads no longer overload it.

| Load | Who | 0.6.0 | Now |
|---|---|---|---|
| 200 answers a second of an hour of every pressure, on the operator's token | The viewer | 98% refused | p99 25 ms |
| | Its stream, between labels | 12 s | 0.5 s |
| | The client on duty | 21% refused | p99 29 ms |
| 2,000 series a second, on that token | The viewer | All refused | p99 32 ms |
| | Its stream | Refused | 0.5 s |
| Staff with 30 more queries a second and 100 streams. Viewers add 500 and 1,000, for 25 s | Staff | p99 882 ms | p99 58 ms, none refused |
| | The viewers' streams | 13 held, 10 dropped | 808 held, none dropped |

With three times the history, the first two do overload it, and nine in ten or three in four of the dear queries fail. The viewer then had a p99 of 52 and 51 ms, and the client on duty 57 and 120 ms, with none refused.

## What stays

The shedder counts queries, and not their cost. If dear queries on duty make a process short of CPU although the gate keeps them to three quarters of its cores, viewers are held to 20 queries a second.
