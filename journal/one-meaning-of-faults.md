# One meaning for each fault

## The problem

The cluster and the simulation each had a switch over the faults, and each wrote the truth log. Laid side by side they had drifted:

| Case | Cluster | Simulation |
|---|---|---|
| A full disk stops a process | Recorded as a kill | Not recorded |
| Healing a full disk | Started the process, even one that had been killed on purpose | Started it only if the disk had stopped it |
| A cut given to a paused process | Refused | Done |
| A snapshot of a stopped process | Refused | Done |
| A rollback with no snapshot | Refused | A wipe |
| A shard with no replica | Its parts `unavailable` | An error, which the checker does not judge |

So a seed from the campaign did not mean the same on real processes, and the real merge of shards had never met the checker.

## What was chosen

`fault.Process` holds the state and writes the truth. Each side supplies a `Machine`: start, kill, settle, and four things done to a disk.

Taking the cluster's refusals as the one meaning would have cost the campaign its faults on paused and stopped processes. The cluster was
taught to do them instead. It had refused a cut during a pause because the process might answer a probe between waking and reading the order.
Recording the cut only once the process has resumed and obeyed removes that reason.

## Sensors

A sensor with faults used to be wrapped in a station that knew its future, and the radio was told its outages at the start. Neither can take a
fault from the command line. Wrapping every sensor would have put a second indirection on the hottest path, so the wrapper went: a
fault now attaches, detaches or cuts the station, which the medium could already do. Spares are not attached until they are switched on,
because the meter divides by the time that stations are attached.

For switching a spare on, the supervisor could have polled the API as a field crew would. A machine with no control process has no token, so
word goes from control to the radio process and on to the spare's. It is one-way, and repeated every 10 s, since a radio forgets.

## Damaged stores in virtual time

Three ways were weighed, and only the last was built.

- Keep the memory disk and pour it into Pebble at the moment of damage. Written in key order, a lost end of the log would drop the highest keys, not
  the newest writes: a state that no real store can reach.
- Open and scrub after the damage, then go back to memory. That skips the seconds in which a node runs on a rotten table.
- Run the process on Pebble from its start, if the scenario ever corrupts it. The campaign reads disks at every receipt, and reading through Pebble
  would find the damage for the node, so writes are mirrored to a memory disk for the judges. The price is that such a process loses no writes in a crash.

A failing store must not return, so it panics, and the process's one entry point catches that.

## A mistake

The refusal of `levee fault retire` was put in the check that also reads scenarios. No test made a cluster from a scenario with a retirement, so
it was found by the first drill, which would not start. `TestEveryDrillMakesACluster` now does.
