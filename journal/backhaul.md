# Answering over a backhaul

On separate machines, with loss one way only, 1.1% of answers were `unavailable` at 80 ms and 1%, 48% at 150 ms and 3%, and all at 600 ms. The bound for
the wait is one and a half round trips. That rules out anything that learns of a loss and then repairs it, TCP's timer or my own. With 18 nodes to a query and 6% of round
trips failing, it takes three tries that do not wait for each other. So probes repeat every quarter of a round trip, and so do the batches that replies name.

## Two transports

Both carried the same protocol: a stream, and datagrams for probes. QUIC (quic-go 0.66) is commit `b0c6b9e`, switched on by `LEVEE_TRANSPORT=quic`.

| | TLS on TCP, UDP beside it | QUIC |
|---|---|---|
| Machines, 150 ms, 60 ms of jitter, 3% each way, 1 Mbit/s: p99 between faults; with a kill and a pause | 319; 487 ms | 323; 537 ms |
| … a storage node's MB a day, sent and received | 1,280 and 881 | 2,028 and 1,569 |
| One busy machine, 20 subregions, 60 queries a second: cores of storage; of control | 0.14; 0.18 | 0.36; 0.28 |
| Binary | 54.1 MB | 56.1 MB |

QUIC acknowledges datagrams, which doubles the packets of a link that carries little else, and each passes through several goroutines. It would have spared me 150 lines of sealing. I kept
TCP and UDP. Each connection has its own connected UDP socket. One socket for all would allow reading in batches, but a captured node could then fill the buffer that its backups' replies wait in.

I also tried to do without the raw system calls in `link`. Side by side, ordinary calls took 0.19 cores of storage against 0.14, so they stay, and the datagrams use the same two functions.

## 256 kbit/s

The first version (`591e754`) met the bound on cellular and satellite at once. The narrow link took the rest of the time. All figures are simulated, with 20 subregions at 300 queries a second.

| Step | `storm`, p99 | Flood, p99 | Flood, answers `unavailable` |
|---|---|---|---|
| Repeats, deadlines from the round trip, replies that name only what has moved | 463 ms | 1.0 s | 99% |
| All but replies leave at a pace | 348 ms | 1.1 s | 66% |
| Push again later; drop repeats when behind; probe less when late | 330 ms | 537 ms | 1.7% |
| Probes name the batches that have been read, so backups need not copy them | 322 ms | 389 ms | 0 |
| Two batches a second instead of four (dropped) | | 442 ms | 0 |
| Nothing waits over 250 ms for the pace | 324 ms | 410 ms | 0 |

I had reckoned in mean bytes, and the link was never full on average. What hurt was the burst after each seal, and then a loop that I had not seen: late receipts make sensors send again, which
makes receipts later. My pace made that worse at first, since it held back the very pushes that receipts wait for. One allowance for all of a partner's work did too: its fetches used up what its
confirmations needed. The last row costs 20 ms. In a flooded subregion of 360 sensors it stopped the resends, which had doubled the log.

## A backup that is swamped

A primary that can fill its backup's link makes it count as failed, and can then hide a stored reading. Rations cannot close that, since the link towards the backup is not the backup's to ration. I considered
treating a backup that had only just gone silent as unknown, which would make the neighbours of every paused node `unavailable`; and letting it say that it is swamped, which a captured one could say for ever.
Instead it shows the control center the batch before it gives the shares. They leave by the same queue, so the primary cannot have one without the other. That cost 4.5 KB/s in a flood until probes named what had been read; now it is nearly nothing.

## Wrong guesses

- Replies that name only changes let a lying backup's claim about an idle chain outlive its capture. The campaign found it. A probe now asks for everything twice a minute.
- I expected reordering to be harmless. A later probe can reach the node first, and its reply then names less. Versions only rise now.
- The simulator passed a 30 KB message whole from one backhaul to the next, and then held segments back behind a lost one. Both made bursts that no real path makes, and I tuned against them for a while, to no effect.
- The model predicts the machines between faults (p99 137, 322, 811 and 795 ms against 143, 319, 811 and 799), but not around them. I did not find out why.

## Left

Four of 240 campaign seeds missed their recovery deadlines on the slow links (27, 47, 134 and 197, as they were drawn at `9fe66bd`). See [a full backhaul](full-backhaul.md).
