# A part that was `complete` gains a silent gap when a late digest comes

**How it shows.** In a storm with 30 sensors in 500 m and no fault, 5 of 285 `complete` parts had a silent gap 16 s later. With 120 sensors, none of 876 did. The model that ran the check of the promises found it, on real processes.
The first answer is right, and the second too cautious. No reading is lost or hidden.

**Cause.** A run of heard slots keeps only its first and last position. A digest of the next slot becomes the last, and names only a subregion. The silence after it then starts from that subregion's edge.

**Not fixed.** Two ways were worked through, and neither was built.

- To keep the last exact position as well changes checkpoints, segments and proofs, which must each give the same gaps.
- To narrow the digest's position by the one before fits the present formats. But the result depends on the order of arrival, and on reports that a proof leaves out, so replicas and verifiers would differ.

Either takes subregions off a gap, where a mistake is a wrong `complete`. That is a worse bug than this one.

**Test.** `TestKnownIssueALateDigestChargesASilenceToOneMoreSubregion`.
