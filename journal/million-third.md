# A million sensors with the relayed link

The [last large run](million-again.md) was of 0.2.0, before the link was redesigned. One 32-core machine holds fewer than ten full shards, so it leaves this question:

**With 25 full shards, do cost, waits and time to surface stay level, through attack, lost machines, a partition and a slow control site?**

A rehearsal with two shards comes first. It shows how small each machine may be.

With 10 cores a shard, the median machine was 92% busy, so that run's waits say little. The question is asked again with 16.
