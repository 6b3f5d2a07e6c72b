# A replica that refilled hid its twin's whole answers

**Found by** a model that tested the control center under faults.

**How it showed.** A replica had a new disk, at a site with a link of 40 Mbit/s. A query about 28 days gave `unavailable` and as few as 0 of 2,403 rows, with status 200 and no mark. So clients, proxies and other shards never asked the twin.

**Cause.** The mark went by the state of the storage nodes alone. Only proofs looked at unread history.

**Fix.** An `unavailable` answer is marked if its window has history that the process has not read, whatever reason the part gives. That holds for a series' older steps too.
It has the status 503 while a ready replica says in `/readyz` that it has read all. For a minute after a start or a pause, a part whose log or audit is behind is marked as well.

**Not chosen.** Marking such a part at any time. After a tower's return every replica is behind alike, and each client would have asked four processes.

**Cost.** A program that asks only the refilling replica now gets its partial answer with the status 503.

**Tests.** `TestAReplicaThatRefillsSendsClientsToItsTwin` and `TestAReplicaWhoseAuditIsBehindAfterAStartSaysSo`.
