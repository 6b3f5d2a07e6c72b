# The next limit

## The question, written before the run

A surge floods a third of the levee, slows 5% of its processes and asks a flooded shard 50 queries a second. With the whole levee flooded, what gives way first as the queries and the slow processes are raised? Do the answers stay right, and is it well again within 30 s of each step?

One machine cannot say: 1,000 flooded subregions take most of its cores, and a larger load would take those that it measures. A shard's limits do not depend on the width, so five shards on separate machines are the smallest cluster that answers it.
