# The HTTP server, compression, proofs and a stream's first answer

The figures are from a shared virtual machine, with 20 subregions unless they say otherwise.

## fasthttp

A ready body costs `net/http` about 36 µs and fasthttp 17, so the library might have been worth 15%. Commit `fbacd503` served the same handlers with both, in one process on one core, under TLS.
Answers had 67 KB, 128 clients asked, and the runs were taken in turn.

| Answers a second | | | |
|---|--:|--:|--:|
| `net/http`, with its writes gathered | 5,109 | 4,849 | 6,247 |
| fasthttp | 4,980 | 5,228 | 4,571 |

The runs are noisy, and show no gain. The trial converted each request and copied each body, which handlers written for fasthttp would not, and smaller answers would favour it more.
But it also had no streams or HTTP/2, and could not tell that a client had left. `net/http` stays. TLS keeps its small first records, which help a poor link and no longer cost a write each.

Commit `f6d2d823` tried it again without those copies. The handler ran as a coroutine that wrote straight into fasthttp's connection, and each connection kept its request.
That trial has no timeouts for reading either, so it is the most that the library could gain. These are six pairs of 2 s on 4 cores of a quiet machine, under TLS, with the example query from 256 connections of `wrk`.

| | Answers a second | µs for each |
|---|---|---|
| `net/http` | 22,400 (19,900-22,700) | 177 (174-199) |
| fasthttp | 25,000 (23,700-27,200) | 156 (143-165) |

That is 12%, where we wanted 15 for a second server, and nearly half of it could be had without one: see below.
A loop of our own around `http.ReadRequest` was not built. By the profile it would save about 20 µs, much as fasthttp does, and we would have to keep it right ourselves.

### Deadlines

`net/http` and the watch over a slow reader move a connection's deadlines ten times a request, mostly from another core than the last time. Leaving all that out saved 5.6% (2.5 to 8.2) of an answer's CPU on the quiet machine.
An earlier trial had left out only the write's, and seen 1%. A connection now only notes a deadline, and moves the runtime's timer if that would ring too late. Every deadline holds as before. That version's gain was not measured by itself.

Under TLS an answer of over 64 KB, as one with 200 gaps is, took two writes and a new buffer. The room is now 128 KB, and is used again. Those were 2% of a profile of varied queries.

A token is now hashed once, and not up to nine times. That gain was not measured by itself.

## Compression

An answer of 68 KB becomes 9. Browsers and Go's own client ask for that by default, so three policies were weighed:

- Always: a crowd on a LAN would spend the process's CPU on it.
- Only for a long round trip: a client behind a proxy would never get it.
- A share of the CPU, with a larger one for distant clients (chosen). With all 128 clients asking, one run gave 4,635 a second.

Streams stay plain, since their readers share one text. A long answer that has begun compressed stays so, whatever the share.

## Proofs

A proof of the example took 1.2 to 1.4 s for 8.2 MB, with 120 subregions. Two thirds of that was one map of every claim, and only a sixth the tags.
The simple cure takes a batch for one authentic report, and counts all its others as seen. That is unsound: a captured node can replay a report in a log where it does not count, and the batch where it does would be left out.
So the others are put by, under their slots, and are checked only when another batch has a report of the same slot. A proof of 6.4 MB now takes 260 to 330 ms.

## A stream's first answer

Rounds for new readers were 250 ms apart, for the sake of thousands who come at once. They are now ten times their cost apart. A reader who joins a running feed had its answer in 3 to 4 ms.
