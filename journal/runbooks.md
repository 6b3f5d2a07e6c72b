# Following the runbooks on separate machines

The runbooks in `docs/operations.md` had only been followed by tests on loopback. Here each was typed as written, on ten small virtual machines with an MTU of 1,500:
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
