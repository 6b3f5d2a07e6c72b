# Calls on duty waited behind a crowd for a connection to another shard

**Found by** a model that read the code. It has not been seen on real processes.

**How it showed.** In a test, 1,024 calls were held at another shard. A query on duty and an acknowledgement then never left the process.

**Cause.** A process seats 4,096 requests, and calls each other shard through one client, which keeps at most 1,024 connections to a server. The gates at both ends put duty first, but the queue for a connection did not.

**Fix.** While over 512 calls to a shard are under way, actions and calls on duty go through a second client. Giving them that client always was rejected: one that is seldom used does not know which replica hangs.

**Cost.** Up to twice as many connections to a replica that hangs.

**Test.** `TestACrowdsCallsToAnotherShardHoldUpNeitherDutyNorActions`.
