# The campaign misses the mark on a short list

**Found by** the campaign, with seed 85000268, the only failure in 1,100 fresh seeds. `704939a8` fails it too.

**How it showed.** A lone replica lacked an acknowledgement for two minutes, and had it again at the repair.

**Cause.** Four faults left one copy, out of reach: one holder's disk was full as the action was filed, another's was damaged afterwards, the third was cut off, and the control disk was wiped. The process doubted those subregions' records meanwhile, as a print of `RecordsInDoubt` showed, so its API would have marked the list. But the simulator's observations never have that mark, and the checker takes two holders that are up for two that have the record.

**Open.** To give the observations the mark would excuse every marked list, which is looser than today. The checker should instead know which holders can have a record.
