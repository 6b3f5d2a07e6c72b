# A sensor that gave two places was sought only from one

**How it showed.** In the drill `contradict`, seed 61207, a captured sensor gave km 0.590 and km 0.500 for one slot. It took its next reading across the border, and for 2 s a stream called that part `complete` without it. A model that played the drills found it.

**Cause.** A track keeps one place for a slot, and chooses the western one so that the order of arrival does not matter. That is as in 0.4.0.

**Open.** Two places could count as only the subregion, but tracks, segments and old proofs would all need that rule. The sensor gains nothing that one false place would not give it, which no protocol prevents.

**Test.** `TestKnownIssueASensorThatGivesTwoPlacesIsSoughtOnlyFromOne`.
