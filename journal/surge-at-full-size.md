# The surge on many machines

## The questions, written before the runs

One machine holds a flood, and cannot show what separate machines add: hosts that withhold CPU in bursts, a slow machine that has 200 nodes of one shard, real sockets between sites, and clocks that differ.

1. **Four shards on about 20 machines.** Does a flooded shard hold on small, shared virtual machines, where 0.6.0 collapsed? How many cores do the field and the load need, so that the full run is not void?
2. **25 shards on about 100 machines.** How far are the districts' and the national center's requests from the floor of those machines, where does the time go, and what gives way first?
