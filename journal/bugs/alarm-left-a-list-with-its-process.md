# An open alarm left a list when its control process came back

**Seen:** in the [million-sensor run](../million-third.md), processes stopped listing a `node-down` alarm 144 times, about 14 s after a slow site's repair.

A list of some subregions has every alarm about a control process. Storage nodes that fail within 5 s of a process join its alarm, wherever they are.
An open alarm names only the processes that are still out, and the list went by that. So when the process was back and a far node was not, the alarm left the list, unacknowledged, and returned when it closed. Lists of the whole levee, or of that node, kept it.

The list now goes by every process that the alarm has ever named. `TestAnAlarmStaysInEveryListOnceItsControlProcessIsBack` fails without that.

**Reproduced** with 16 small subregions in two shards and `levee load --subregions 0-7`: site 0 is slow from 40 to 70 s, and storage 13 is dead from 42 to 107 s. The checker gave the same complaint, 10 s after the repair.
Before that, 72 simulated runs and a `levee bench` with slow sites found nothing, since they list the whole levee. I had suspected the mirrors and the hub's tallies.
