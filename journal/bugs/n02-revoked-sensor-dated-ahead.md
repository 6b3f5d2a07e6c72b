# N2: a revoked sensor kept its subregion from ever being complete

**How it showed.** A sensor listed bands for the hours ahead, and was revoked. As each slot came due it was a gap, or made the part `suspect`.

**Cause.** A revocation excuses silence. These slots had been heard of, before the revocation, so they counted.

**Fix.** From a revocation's first slot on, a band or a second version is neither a gap nor a doubt, and the sensor is counted in `retired`. Queries, series and danger rules share that rule. A reading that is proven withheld stays a gap.

**Cost.** Proofs are now of version 3. Earlier ones verify under their own rules.

**Tests.** `TestARevokedSensorsSlotsAreExcusedWhateverItDatedAhead`.

**Other tries, and what is left.** Dropping the rows too was rejected. A replica that learns of a revocation late has shown honest rows for those slots, and no row is taken back.

**An independent try** went through carried digests, second versions and whole readings dated ahead. The readings still counted in the danger rules: calm ones kept a real flood under a rule's share, and
alarming ones raised a false alarm. The rules now pass over them, and answers keep the rows. `TestReadingsThatRevokedSensorsDatedAheadNeitherHideNorFakeAFlood`.
