# L1: a restarted holder hid any log of over 16 chains

**How it showed.** After seventeen starts of control processes, a storage node that restarted said nothing of an office log. A replica then missed an enrolment and said `complete`, new control disks got no actions back, and sealing stopped.

**Cause.** A long log is described by the chains that moved last and a digest of all. After a start none has moved, and the node left out any holding that named no tip. What is left out counts as empty.

**Fix.** `Holding.Empty` alone decides what may be left out, and a holding with a digest is not empty. Offers, the other user of `Recent`, always sent theirs.

**Cost.** After a node's restart, such a log's tips are listed once.

**Test.** `TestLogsOfManyChainsOutlastARestartOfEveryHolder`, with twenty chains in both logs. The empty replicas are refilled by replies, and their holders by offers.

**An independent try** read the other users of `Recent` and the path of a holding that has only a digest, and found nothing. Undoing the fix fails its test.
