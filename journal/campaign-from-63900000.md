# The campaign from 63900000: control and storage

Seven of 2,000 seeds failed at `fba22b58`. Four are here, with what the search for their kind found. None lost a reading or gave a wrong `complete`. All figures are from the simulator.

| Seed | Cause | Outcome |
|---|---|---|
| 63900273 | The checker gave an empty control process a minute, where the links needed nearly five | The rule is replaced |
| 63900970 | Sessions to a poor site shared the sound site's window | Fixed |
| 63901499 | A sound site asked poor peers for a segment | Fixed |
| 63901578 | Sensors walked into an outage across a growth's border, unwitnessed | Fixed |
| 64100007 | The only two disks with an action were lost 2 s after a holder's cut had ended | The rule is replaced |
| 64100299 | A growth counted as taken by processes that only the simulator would have started | The simulator is mended |
| 64101029 | A process that kept restarting [ran up a cheat's debt](bugs/x-restarts-ran-up-a-debt.md) | Fixed |
| 64103083 | A fresh batch that came from a peer under one backup's name was not pushed to the other, so status showed two copies for seconds | Fixed |
| 64104029, `--outage 1h` | A late alarm was dated by a window whose calm readings had expired | Fixed |
| 64105585 | A growth counted as taken by one process that heard nobody, while all others were dead. `levee grow` refuses then, and no added sensor had its keys | The simulator is mended |

## A refill that the links hold up

After an outage of 3.4 hours, both control processes were wiped. All three links of 256 kbit/s were then full for 285 s. After 206 s an `unavailable` part listed an old reading as a gap, and said that the log was unread. Storage had the reading, and so had later answers.

The checker's minute now stops while a holder's link is sending for over half of the time. Meanwhile the reading must be a gap. A refill that never ends still fails the campaign's "labels return".

Not changed: two shards that refill at once seem to fetch a border's logs twice. And a node that stands accused is said not to have "handed over" its batches while it is only slow.

## Poor sites

A campaign finds these once in 1,000 seeds. So I kept only each seed's poor site, gave it a backhaul (half of them a satellite) and 22% alarming readings, and ran 45 s of that. It takes half a second a run.
Of 883 such runs, 10 broke a rule, though the segments' fault had been mended.

| Fault | Change | Before | After |
|---|---|---|---|
| A session got its own window by its round trip or loss. Both are learnt from acknowledgements, so a session with few took 20 s. Three of them meanwhile filled and narrowed the shared window | One timeout is enough, for 8 s, while another session finds no queue | Up to 21 s `unavailable` at the sound site. 3 of 30 batches in time in the link's test | 0 s for that reason in the same 10 runs. 27 or more |
| Segments were asked of the peers in their order, and each late one took 6 s to say no | A late peer counts as dead here too | 2 of 190 runs with no added backhaul, and the seed | None of the three |
| A poor process asks for a new chain. Its first batch, and the old one's last, come before the reply that names them, which looked like a restart | Chains that the present start has left or goes on to are its own | 1 to 3 s in 10 of 883 runs | None in 1,594 |
| A lossy site raised `node-down` before the replicas agreed that it was poor | Below | 46 of 120 runs at 40% loss | 0 of 240 |

What was tried for the last:

| Design | Runs with a false alarm |
|---|---|
| Probe a lost node five times a second, and alarm only if it has been down throughout (committed, then removed) | 3 of 541 mixed runs. No probe helps once the session has ended, or if replies are late |
| Leave a node to a late replica that says it reaches it. Otherwise name oneself in the alarm | 6 of 536 |
| The first half of that, and wait a minute after giving up two sound nodes. A replica counts as late from its first stall | 4 of 120 at 40% loss |
| **The same, but going by the share of lost probes among the nodes that answer** | 0 of 240 at 40% loss |

The price: a process that loses a fifth of its probes, and hears no replica promptly, reports a dead node after a minute and not 5 s. Its answers say so at once.

Left: a node with 15 sensors in range on average heard no report for over 9 s, in one of about 2,500 runs. The checker puts that `unavailable` part down to the poor site.

## A link of 48 kbit/s after an outage

`TestFreshReadingsPassABacklog`'s network is usually available a minute after the repair. In one seed of four it flapped for up to nine. A late node is taken on by both replicas. They passed the lead back and forth, and each change fetched the same 80 KB again.

Unavailable answers in 24 seeds, of 83 each in the 7 minutes after the repair. Each change is alone.

| Change | In all | After 4 minutes |
|---|---|---|
| None | 428 | 45 |
| Let the window fall below two packets (my first guess) | 820 | 181 |
| Fetch 8 KB at a time | 647 | 20 |
| Offer every 3 s | 440 | 31 |
| The second replica stands by while the node is down; for 20 s after | 504; 306 | 60; 40 |
| It probes as often, but fetches nothing until it leads | 436 | 30 |
| It always stands by. That would cost every cut of the leader's link up to 3 s | 185 | 0 |
| It stands by for 20 s after a slow reply | 427 | 36 |
| **… for a minute** | 264 | 0 |

As committed, a reply must also take half the deadline, so that jitter on a LAN does not count. In 36 other seeds that gave 423 and 11, against 912 and 164. One of them still takes about three minutes.

## Silence where the levee has grown

A sensor that enters a subregion whose node is out is heard by the node that it left, which is a backup. At a growth's border it is not, and only a witness tells of the crossing.
Of 12 seeds each, false alarms came in 11 with no witnesses, in 2 with one, and in none with 2, 4 or 8. So only networks with fewer than two excuse the sensors near such a border: it would otherwise put off true alarms for nothing.
The excuse ends after five minutes, [as others do](bugs/x-silence-beside-a-lasting-outage.md).

My first test also wanted an alarm within 90 s when 30% then drowned. It passed by chance, until a change to the radio made that 96 s. Beside an outage it takes 66 to 306 s in 8 seeds, also with eight witnesses and no such excuse, as the manual says.
The test now wants 80% within 90 s, and 30% within the manual's time.

## Late sealing

63412018, 63412037 and 63412057 with `--outage 1h` passed before any of these changes. They were probably mended when originals came to be deleted during a backlog. None of 40 fresh seeds from 64104000 sealed late.
