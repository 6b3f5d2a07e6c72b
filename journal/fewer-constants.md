# Halving the link's constants

## The problem

The old path between storage and control had 147 named constants by an outside count, and had been tuned one failing seed at a time. The [relayed link](relayed-link.md) replaced its design,
and I expected the constants to go with it. They did not: by a script's count, which gives 131 for `99ce283`, there were still 116. The script counts every named constant that is not an enumeration in
storage, catch-up, the link, the catalog, `fresh`, and control's files for probing, following, sharing and sealing. It does not tell a tuned value from a derived one or a fact of the wire.

Listing them showed why. Each new wait had been given a name and a value of its own, though few had a reason of their own. There were seven waits of 200 or 250 ms, six of 2 to 3 s, and five of 20 s.

## What was done

| Change | Constants |
|---|---|
| Waits that share a reason take one of the six spans in package `steady` | 37 became 6 |
| The pacer lost its busy mode, and its estimate of what a query costs | 10 became 2 |
| Sizes follow from a portion, a packet or a full batch, and sealing counts real bytes | 12 went |

That leaves 65, the six included, against the script's 131. It is fair to say that most of the fall is merging, not machinery removed. What it buys is that a failing seed can no longer be met by nudging one wait:
moving a span moves all that share its reason, so the reason has to be wrong.

Eleven waits and a few sizes moved, most by a quarter or less. At 20 subregions of `storm`, with seed 52:

| Before, after | `storm-cellular` | `satellite` |
|---|---|---|
| MB a day | 286, 285 | 281, 279 |
| Wait p99, ms | 516, 512 | 946, 942 |
| Healthy parts `unavailable` | none, none | none, none |

120 fresh campaign seeds passed too. That nothing noticed is the best evidence that the values had never been tuned to anything real.

I left the eight that judge a cut from the radio. They are the terms of promise 4, which the checker has its own copy of.

## The pacer

My first version had one constant, the size of a burst. A test of 400 queries in 40 ms then saw 23,809 probes: where replies are instant and cores are free, nothing made queries share. A floor of 20 µs a probe put that right.

`bench/postgres -workloads steady,example -rounds 1 -each 4s`, three runs of each in turn on a quiet machine, with Levee on 4 cores:

| Answers a second, median (range) | Nine constants | Two |
|---|---|---|
| 8 clients | 1,490 (1,217 to 1,728) | 1,592 (1,420 to 1,770) |
| 32 | 3,970 (3,032 to 4,555) | 3,494 (3,393 to 3,862) |
| 256 | 15,116 (12,292 to 15,565) | 12,681 (11,683 to 13,861) |
| p99 at 300 a second, ms | 9.8 (9.7 to 10.4) | 9.5 (5.5 to 10.5) |

The simpler one was slower with 256 clients in all three pairs, by 5 to 16%. That is under the fifth that a fast path must earn.
