# A degraded replica beside a silent one

In a run on separate machines, shard 0 had lost one replica. Then a replica of shard 1 and a third of the storage nodes had their packets dropped for 60 s. Streams went up to 37 s without a label, and were sent readings five minutes old. The clients were short of CPU, and sent queries up to 8.7 s late, so that was the first guess. It was only a part.

## The causes

A process with a dead storage node and a silent replica cannot tell whether that replica has more readings. So it marks its unavailable answers as degraded for as long as both last, which may be days. That is right, but the client looked for a better answer at any price:

1. A stream left its server every 5 s, and gave each silent one 2 s, 3 s and so on before it came back.
2. A query, or a call between shards, waited for the silent one too. A stream's round then took too long to give a label, which was reported as overload.
3. A hedge that brought a degraded answer counted as in vain, and the next to that server needed [the budget](connection-storms.md). Calls between shards timed out, so healthy parts were unavailable. Streams took those parts' rows away, and sent them all again a moment later.

A killed process refuses at once, and costs none of this.

## What is in

- A health check that gets no byte for 2 s makes a server *silent*, until it is heard or 3 s pass. Silent servers are tried last, and not at all once there is a degraded answer.
- A stream goes on reading a degraded server until another has answered a check.
- A hedge needs no budget if the next server is answering and those asked so far are not.

Two shards of 12 subregions with TLS, 165 queries a second and 98 streams, on four cores of a busy machine. Control 1 is cut off, and 12 s later control 2 and storage 8-15 for 45 s, with their API ports' packets dropped. Each row is one run.

| Client | Longest without a label | Lapses | Query p99 | Slowest query | Rows sent again |
|---|---|---|---|---|---|
| As it was | 8.6 s | 71 | 1.27 s | 2.2 s | not counted |
| Knows silent servers | 7.6 s | 32 | 1.11 s | 2.8 s | 1,395 |
| **And free hedges, and a stream that compares tries only servers just heard** | 1.7 s | 0 | 0.73 s | 2.0 s | 0 |

Queries still take up to 2 s in the first 4 s after the second cut, before the silence is known. A shorter wait would pass over a sound replica behind a satellite link. The `push` figure still has a p99 of 54 s, about the length of the storage nodes' outage.

The old client, with a build sharing its cores, went 36 s without a label. So a starved machine does account for the rest.
