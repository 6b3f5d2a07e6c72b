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

## Why `peak` missed the bound

The first runs on machines (`aed1566`) gave these p99 waits, against bounds of 175, 340, 925 and 925 ms.

| | `cellular` | `storm-cellular` | `satellite` | Mixed |
|---|---|---|---|---|
| `storm`, before any fault | 143 ms | 319 ms | 811 ms | 799 ms |
| `storm` for 2 minutes, with a node killed and another paused | 160 ms | 487 ms | 1.2 s | 1.4 s |
| `peak` for 4 minutes, with a node paused too | 541 ms | 1.2 s | 2.3 s | 1.1 s |

Sorting the waits by 15 s and by the subregions asked, in the simulator and in one more run on machines (`d33118f`), separated four causes.

1. **The primary that hides.** Queries that included it waited two round trips more, from the moment it began.
2. **The starved node** is stopped for 90 ms in every 100. On `cellular` a round trip, a spacing and that stop are 210 ms, so no design that waits for its reply can meet 175.
3. **The flood** fills 256 kbit/s. Next to the hider a node sent 27.7 of the 32 KB/s, a third of it replies to probes.
4. **The load's own machine.** With two cores and an MTU of 1,500 it sent one query in a hundred 250 ms late, and the `cellular` p99 was 1.6 s. It now gets four.

Only the first could be removed. These are simulated, for `peak` in 18 subregions over 200 or 240 s.

| p99 | `cellular` | `storm-cellular` | `satellite` |
|---|---|---|---|
| Before | 436 ms | 1.0 s | 1.7 s |
| Backups push the hider's batches when asked | 352 ms | 1.1 s | 1.5 s |
| Instead, nobody waits for what only a proven cheat names | 203 ms | 868 ms | 1.2 s |
| Both | 199 ms | 868 ms | 1.2 s |
| Both, and backups push the proofs too (`d3fe389`) | 198 ms | 635 ms | 844 ms |
| … if replies to probes were half their size (not built) | | 545 ms | |

I was sure of the second row, and it did little. The hider *names* each batch at once, and it reaches the control center a whole round trip later by way of a backup, however promptly that passes it on.
The query was waiting on the liar's word. That word secures nothing, since he could as well not give it, so skipping it weakens no promise. The rule holds only for the start of the node that signed the
proof, and only while both backups are being read. The last step I found by counting bytes by kind: each replica files a proof at every audit, too large to go unasked, and the other's queries waited to fetch it.

I also weighed having a backup name only the batches that it has given shares for. Nobody would wait at all, but a rekey pins what a backup names, and a batch confirmed after that would be lost.

### Measured again

The figures at `46beffd` are in `docs/backhaul.md` of that release. At `peak` the p99 went from 541 ms, 1.2 s, 2.3 s and 1.1 s to 301 ms, 848 ms, 1.1 s and 819 ms: only the mixed network meets the bound, and queries
that avoid the starved node meet it everywhere but on 256 kbit/s. The runs are not quite alike: these were a minute longer, so the killed node returned within them.

- `storm` with faults on `storm-cellular` reads worse than before, 721 ms against 487. The earlier run had 1 Mbit/s and this one 256 kbit/s. The slow queries fall in the 45 s in which one node returns and the other is
  paused and resumed, when the link carries what was missed. Portions grow until replies are 120 ms late, which is nearly all that the bound leaves. Slower catching up would trade the one figure for recovery; I did not try it.
- Why machines are still worse than the model around a fault (721 against 434 ms) I did not establish. TCP's backing off and handshakes under 6% loss are not modelled, and are my guess.
- On `cellular`, 107 healthy parts were `unavailable`. Nodes 1 and 2 were each given up for a moment by one replica before any fault had begun, and queries that asked them had spikes of 300 to 400 ms.
  The `storm` run on the same machines had no such part. I did not find the cause.

## Left

Four of 240 campaign seeds missed their recovery deadlines on the slow links (27, 47, 134 and 197, as they were drawn at `9fe66bd`). See [a full backhaul](full-backhaul.md).
