# Following the runbooks on separate machines

The runbooks in the manual had only been followed by tests on loopback. Here each was typed as written, on ten small virtual machines with an MTU of 1,500:
an office with the authority and the load, two control machines, three storage machines, a field machine and three spares. Shares went as tar archives, not by `rsync`, and there was no systemd.

One network went through all of them in turn, so each began with what the last had left. It had 12 subregions in `storm`, a sensor that contradicts itself and a storage node that hides readings.
It was made and first run by `7cfea8b`. `levee load` sent 100 queries a second and held a stream, except while every control process was stopped for the upgrade or the restore, and
`levee check` judged every answer. Power loss dropped unsynced writes. Faults that no supervisor sees were added to the truth log from their recorded times.

## The first pass (`ed75aef`)

Every command did what the text says, and no answer was wrong. What failed was around the edges, and none of it showed on loopback because no test stayed to look.

| What happened | Why | Now |
|---|---|---|
| The new machine lost power just after three moves were signed. The nodes ran on where they were. The command said to give it again; that stopped all three until the machine came back | Its first step sent every machine its share, which finishes signed moves by stopping the old process | It first asks each machine what it runs, and changes nothing while a process's new machine is silent and still listed |
| After `levee rekey control 0`, the load went on talking to the stolen process. `levee check` reported an alarm that only the thief had | The client read `cluster.json` again only on a 401, or when it dialled. A thief never refuses the old token, and never closes the connection | The client follows the file four times a second, and checks each read of a response against it |
| 510 breaches of promise 4 after a removed machine was switched off | It had been cut off while its nodes moved, so it recorded their "kill", and the checker believed it. Starting such a machine would likewise have ended a real fault, and hidden a breach | Faults carry the count of moves, and the checker ignores those of an earlier seat |

The second is the one that matters: a program that was running at the rekey would have taken `complete` from the thief for as long as he liked. Reading that code showed two more faults of its kind.
The new token could go out on a pooled connection to the thief, since closing idle connections misses those in use; each token now has its own pool. And a client narrowed to one of the listed
processes, as the load's observers are, took the first process's generation for its own and did not follow a move. So the operator log of a control process that had moved was not being checked.

For the first fault I considered signing the moves back. That needs no machine to answer, but raises each generation twice and restarts three healthy nodes. Waiting costs nothing.

The restore lost 1,003 pressure readings, all taken from 1.6 s before the backup began until the network was stopped 25 s later, and the checker found no slot unaccounted for. Its guard on needless gaps is missed
there, at 86%, since it knows that those readings had once been returned.

## The second pass (`da06f66`)

It added a move of the field and of a control process, with the office's power cut just after the first was signed. The three fixes held. Two more faults showed, and one mistake of mine.

| What happened | Now |
|---|---|
| `levee backup` failed with "is a directory", since `load` was a link to another disk | It follows links, and fails if one leads nowhere |
| Three queries got a 401 during the rekey. My first fix took the new token as soon as `cluster.json` had it, a moment before the control processes did | Certificates follow the file; the token changes only when it is refused |
| The captured sensor raised a new alarm after its revocation | My script had revoked sensor 9 in place of 1789, so that runbook was not followed in this pass |

## The last pass (`46beffd`)

| Runbook | Meanwhile | Took | Answers | Broken |
|---|---|---|---|---|
| Upgrade from `7cfea8b` | | All copies 2 s after the start | 888, and 1,264 before | 0 |
| A captured sensor | It went on contradicting itself for 40 s | `complete` when next asked, and no new alarm | 4,668 | 0 |
| A captured storage node | The thief's machine ran on until it was replaced | All copies 3 s after the clean one started | 10,588 | 0 |
| Add a machine | It lost power once its moves were signed | No node stopped; 2 s once it was back | 2,800 | 0 |
| New ports, and a disk carried to a new address | | 3 s, 2 s | 2,051 | 0 |
| Remove a machine | It was cut off after the first moves, and came back later | 75 s | 9,317 | 0 |
| A lost machine | It was destroyed | 5 s for step 2, 9 s for step 4 | 5,149 | 0 |
| Move the field and a control process | The office lost power after the first move | 4 s when given again | 9,752 | 0 |
| A captured control machine, and a backup | The thief's process ran on for 25 s | | 4,973 | 0 |
| Restore | | All copies 3 s after a control process answered | 3,597 | 0 |

No query failed. The stores held minutes of readings, so the times say nothing of a month's.

**The first judging of this pass failed.** With `--skew 50ms`, half of all answers broke the rule that a window ends while its query is under way, by a few milliseconds, under `7cfea8b` too. I measured
the clocks by UDP round trips: the office was 46 and 58 ms ahead of the two control machines, and at most 61 ms from any other (allowing for a delay that I had put on one). The table is the same recording, judged with `--skew 70ms`.

Guards that were missed:

- 0.27% of healthy parts were `unavailable`, 99 in all. They fall in the steps that remove and lose a machine. A move is not in the truth log as a fault, and my lines for a cut or a lost machine come a moment late.
- Moving the sensors' process restarts it, which left silent slots, and 94% of that minute's readings with two witnesses. Over the whole pass it was 98.1%.
- After the restore 63% of gaps count as needless, as in the first pass.

The removal took 16 s in the earlier passes. The extra minute matches the 70 s that a call to a machine may take, so the cut probably fell inside one. A store's copy had no such limit but TCP's own: with every packet dropped in the middle of one, the call still hung after 150 s. With `TCP_USER_TIMEOUT` it fails after 20 s.
