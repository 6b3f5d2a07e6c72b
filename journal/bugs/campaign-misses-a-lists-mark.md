# The campaign misses the mark on a short list

**Found by** the campaign, with seed 85000268, the only failure in 1,100 fresh seeds. `704939a8` fails it too.

**How it showed.** A lone replica lacked an acknowledgement for two minutes, and had it again at the repair.

**Cause.** Four faults left one copy, out of reach: one holder's disk was full as the action was filed, another's was damaged afterwards, the third was cut off, and the control disk was wiped. The process doubted those subregions' records meanwhile, as a print of `RecordsInDoubt` showed, so its API would have marked the list. But the simulator's observations never have that mark, and the checker takes two holders that are up for two that have the record.

**Fix.** The checker follows which holders must have a record: those that were up for 15 s while a control disk had it, or together with a holder that had it, and have kept their disks since. It misses no record while all of those are out and no other replica shows it. It demands the record again once one is back. The seed passes.

To give the observations the mark would have excused every marked list, which is looser.

**Test.** `TestARecordIsNotMissedWhileItsOnlyCopyIsOutOfReach`. It leaves out each of the four faults in turn, and demands the record then.
