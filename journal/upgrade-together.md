# Upgrading every machine together

## The problem

Two releases do not talk, so an upgrade meant stopping every machine, copying its directory and starting it again. The levee was blind for as long as the people took, and every reading that fell due meanwhile was lost.
The target was 10 s without answers on 20 machines.

## The design

| Question | Chosen | Instead of, and why not |
|---|---|---|
| How do all restart at once? | The root opens a call to every machine, which prepares and holds it. One word on each open call then starts it | A signed order with a time needs right clocks, a record against replay, and a way to call it off. A second round of calls is slow behind NAT, and a command that is killed in it leaves two releases |
| What proves the order? | The call's TLS session, in which the root signs with a certificate that only the CA's key can issue, and the era in the order. A session cannot be replayed | A revision would reach a machine only through a process that the new release refuses, and would be read again after a restore |
| How does the supervisor change? | `exec`, with the same command line | An exit needs a service manager, and costs its pause. A child leaves a chain of old programs |
| When is the copy made? | After the stores stop, with hard links to their tables. The program is copied before | Checkpoints of running stores cost no blind time, but are from different moments. A control process's could hold batches that no storage node's has |
| What if the new program does not start? | It is first tried with the real command line and directory. If a process fails later, its supervisor becomes the old program again, and the command takes the rest back | Putting the copies back unasked could lose what was confirmed meanwhile |
| How do the sensors go on? | The old process notes the moment at which it halted them, and which spares were on. The new one takes the readings of the time between, up to a minute. At first it treated that as a stall, which skipped slots when a restart outlasted a period | A plain restart skips the slots in between. Leaving the old process running would make two releases talk |

Only the chosen ones were built. Two hazards showed in the code:

- A control machine is the switchboard of those behind NAT, so each machine goes on for a second after its word.
- A process that is refused for its release waits 15 to 30 s before it dials again. A storage machine that was a moment ahead would have been out for that long. For 10 s after an upgrade it now dials as usual.

## Figures

`bench/upgrade/run.sh`: 20 machines on loopback, 17 subregions and 100 queries a second, all on 3 cores that also ran other work. Each run upgrades three times, between builds with different release names.

| | Run 1 | Run 2, `--seed 7719` |
|---|---|---|
| Without an answer for every subregion | 3.2, 3.1 and 3.2 s | 3.1, 2.8 and 3.5 s |
| The command | 8, 16 and 8 s | 7, 15 and 7 s |
| `levee check` | Not reached, by a mistake in the script | 0 broken promises in 22,044 answers, and no alarm |
| The whole run's window, a minute later | Not reached | `complete` |

With `--seed 40213 --subregions 68` the three took 5.9, 5.0 and 5.6 s. There were 0 broken promises in 21,537 answers and no alarm, and the window was `complete`.

## What it costs

The simulated sensors lose their routes and the witness records that they held. With three upgrades in two and a half minutes, 96.3% of readings had two witnesses within a minute (94.5% with 68 subregions), which misses that guard's 98%.
The truth log shows why: the readings of the last 2 s before each halt, and of the halt itself, have almost no witnesses, and those of 5 s earlier or later have theirs. That is about 4 s of readings for each upgrade, so one upgrade in ten minutes would cost 0.7%.
15% of the answers were `gaps-explained`, and those gaps closed. Carrying a sensor's memory over would make all of it a stored format, for something that real sensors never go through.

A supervisor that passes its trial and then crashes cannot go back by itself. The operator installs the old program, and starts it.
