# W6: `km` left out withheld gaps

**How it showed.** With `km`, withheld readings from elsewhere in the subregion were not listed, though the manual says that all its gaps are.

**Cause.** A withheld reading's gap was dropped with its row.

**Fix.** The gap is listed, with its value, in queries and series. It is not `recovered`, since that says that it is among the rows.

**Cost.** Proofs are now of version 3. Earlier ones verify under their own rules.

**Tests.** `TestKMRulesOutNoWithheldGap`.

**Other tries, and what is left.** Listing it as `recovered` broke the checker's rule that such a gap is a row. The rule was right, and stands.
