# Three sensors drowned side by side, and no alarm opened

**How it showed.** In `levee study drowning --only 'outage, 30 m' --seed 2`, three sensors died within 10 m of each other while their node was out. No alarm opened, even after the repair.

**Cause.** Two were last heard only by their digests, which give no place. They were put in the middle of the subregion, 116 m from the third, and the rule for a patch took that guess for a fact.
That run had alarmed before only because all three were put there.

**Fix.** A sensor with no place counts in any patch of its subregion that fell silent within 2 minutes of it.

**Cost.** Three sensors that fall silent together by chance alarm a little more often, if one has no place.

**Test.** `TestWhichSilenceIsACluster`.

**Who found it.** A model that tried to break the fix of A12 found it.
