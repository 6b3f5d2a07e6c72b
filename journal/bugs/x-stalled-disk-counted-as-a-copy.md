# A node whose disk had stalled still counted as a copy

**How it showed.** With one node's disk hung, the status gave three copies for its neighbours for minutes. Their new batches were only in its memory. A model tester of the core found it, on real processes.

**Cause.** A node's claim names the batches that it has written, synced or not, and the count of copies ignored its word that the disk had stalled.

**Fix.** Such a node is no copy. It says so once a sync has taken 8 s. Sealing waits for it, as for a node that is down.

**Cost.** None.

**Test.** `TestANodeWhoseDiskHasStalledIsNoCopy`.
