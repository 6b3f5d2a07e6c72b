# Proofs of an hour whose segment is lost everywhere fail the full check

**How it showed.** The recorder's drill `beyond` wipes three neighbouring storage nodes and both control disks after history has been sealed. Some proofs about that time then fail
`levee verify --key authority.json`: the evidence gives other gaps than the signed answer. They pass with `public.json`, and the drill found no wrong row or `complete` in the answers.
It showed with each of the seeds 4460, 4462 and 4464, in two to four proofs.

**Cause.** A proof carries the original batches that were kept as evidence. They also tell of readings that the ledger had only from the lost segment, and so lists as silent.

**Fix.** A proof leaves kept batches out while a segment nearby is lost, as it already did while one is unread.

**Cost.** Such a proof rests on the Authority's segments alone for sealed time.

**Tests.** `TestAProofHoldsThoughItsSegmentIsLostAndEvidenceOfItIsNot`, and `tools/recorder/run.py beyond` under P72.

## Lost with its list

**How it showed.** A model tester who checked the promises found that 11 of 12 proofs still failed after such a loss, and that no `disk` alarm opened.

**Cause.** The fix and the alarm both went by the list of segments. That is in the subregion's office log, on the same three nodes, so it is as a rule lost with them.

**Fix.** A kept batch goes into a proof only if the ledger has every version that it tells of. The alarm also opens for a subregion that has nothing of its oldest periods, while another has sealed those.
One whose sensors were only unheard has an alarm from that time in its office log, and is passed over. Comparing kept batches would not do for the alarm, since a calm neighbour keeps none.

**Cost.** A proof checks the tags of its kept batches. The alarm cannot name each lost hour, and needs one subregion in the process's view whose history is left.

**Tests.** `TestAProofHoldsThoughItsSegmentIsLostWithItsList`, `TestHistoryThatIsLostWithItsListRaisesAnAlarm` and `TestASubregionThatWasNeverHeardHasLostNoHistory`.

## A false alarm after a growth

**How it showed.** A model tester of the fixes stopped the network after `grow`, before the added subregion began. Once that time was sealed, the alarm said that the subregion's history was lost.

**Cause.** The others had a segment of that interval, from before the stop, and nothing ran that could raise an alarm.

**Fix.** A segment that began before the subregion did counts only if it has a reading from half a minute after that.

That alone would hide the real loss of a past that begins in a stop. So the search goes on through the intervals of which the subregion has nothing, to one that another has sealed with readings from both ends of its last half minute.

**Cost.** Until such a subregion has sealed, each check reads up to two more pages of each other subregion.

**Tests.** `TestASubregionThatBeganWhileTheNetworkWasOffHasLostNoHistory`, `TestLostHistoryOfANetworkThatWasStartedLateRaisesAnAlarm`, `TestLostHistoryThatBeginsInAStopRaisesAnAlarm` and `TestAnAddedSubregionsHistoryThatIsLostWithItsListRaisesAnAlarm`.
