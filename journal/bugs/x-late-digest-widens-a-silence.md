# A part that was `complete` gained a silent gap when a late digest came

**How it showed.** In a storm with 30 sensors in 500 m and no fault, 5 of 285 `complete` parts had a silent gap 16 s later. With 120 sensors, none of 876 did. The model that ran the check of the promises found it, on real processes.
The first answer was right, and the second too cautious. No reading was lost or hidden.

**Cause.** A run of heard slots keeps only its first and last position. A digest of the next slot became the last, and names only a subregion. The silence after it then started from that subregion's edge.

**Two ways that were not built.** To keep the last exact position in the run changes every checkpoint, and old ones would need rebuilding. To narrow a digest's position as it arrives depends on the order of arrival, so replicas and verifiers would differ.

**Fix.** Where a silence ends in a digest, the query reads the pages beyond that end, for up to 32 periods. It takes the nearest digest in each other subregion, and the nearest reading. That depends only on what is known, and not on when it came.
A fix that contradicts another is left out, so a liar's slot is still charged somewhere. Of 2,000 random walks with late digests, 1,138 gained a gap before the fix and none after.

**Cost.** A proof has the reports of those fixes, and one new field: the first period that counts, since those about to expire cannot be shown. Proofs without it verify by the old rule.
A query over three sealed days, with such a silence in every hour, decoded 360 segments instead of 216. Nothing else that is stored changes.

**Once the last reading had expired,** the silence widened after all. A model tester of the fix showed that on real processes, with fixed sensors, where it reached every later window.
The ledger now keeps those few fixes when their pages expire, in one write with its floor, and a proof carries them as the control center's word. No checkpoint changes.
To trust that a fixed sensor never crosses a border would have turned an error of its position into a wrong `complete`.

**A fixed or slow sensor** still gained a gap if its last reading lay over 32 periods before the digest, or had expired. A model that audited the journal listed it.
The search now goes on for as long as the sensor needs to cross its reach. It passes over silent periods by the sensor's track, which also has an expired last reading. At the default speed it reads no more pages than before.
A verifier lacks the reports between, so a proof lists what that search found, in `Far`. 0.5.0 refuses a proof whose answer rests on that, and its own proofs verify by the old rule. A replica with a new disk [has the places on record](new-disk-widens-a-silence.md).

**What is left.** The search reads the pages of 288 periods at most, so more digests than that with no reading between them still widen a silence. That errs towards a gap. `TestKnownIssueHundredsOfDigestsWithNoReadingWidenAFixedSensorsSilence`.
It was tried with no limit. One fixed sensor with a week of digests then cost each part next to it 2.9 ms instead of 0.06 ms, with every page in memory. Each silence pays that again, and sealed pages must first be decoded, so one captured sensor could slow every query near it without bound.

**Tests.** `TestWhatArrivesLateChargesNoSlotToAnotherSubregion`, `TestALateDigestLeavesTheSubregionNextDoorCompleteAndProvable`, `TestASilenceAfterADigestStaysWhereItWasOnceTheLastReadingExpires`, `TestADeadSensorsSilenceStaysPutAndProvableOnceItsLastReadingHasExpired`.
For slow sensors, `TestWhatArrivesLateChargesNoSlotOfASlowSensorToAnotherSubregion`, `TestADigestLongAfterAFixedSensorsLastReadingLeavesTheSubregionNextDoorCompleteAndProvable` and those in `ledger/far_test.go`.
The model in `TestSilenceIsChargedExactlyWhereTheSensorCanHaveBeen` has the new rule, and still demands equality. It lets a proof refer to digests too, beside two readings of a sensor outside its window.
