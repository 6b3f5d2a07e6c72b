# A2: added subregions had no rules

**How it showed.** After `danger: []` on an uneven levee, or a rule with `subregions: all`, a flood in a subregion that `levee grow` added raised nothing.

**Cause.** What was stored was the expansion for the subregions of that day. So was a pattern such as `every 2`, and the file that `levee rules --yaml` wrote of the defaults.

**Fix.** A revision holds what was meant: no list for the defaults, no subregions for all, and a pattern as it was written. The defaults list their commonest fit first and for all, so a copy of them covers added subregions too.

A list without the new mark `Literal` may be an expansion. If it equals the defaults of its day, it is read as the defaults. If its rules of one name covered the whole levee, the first of them is read as for all.
That errs towards an alarm. A scenario's list has no mark, and is read in this way too. An expanded pattern cannot be told from a list, so it stays one, and `levee rules` and `levee grow` name each subregion that no rule covers.

**Cost.** A new optional field in a revision. A rule's `subregions` in the API can be a pattern. `/v1/rules` has a new field, `unwatched`.

**Tests.** `TestRulesFollowGrowthAsTheyWereMeant`, `TestTheDefaultRulesFitSubregionsThatAreAdded` and `TestPatternsInRulesAreNotExpanded`.

**An independent try** read how defaults, `all` and patterns are stored and read under growth, and found nothing new. A pattern that an earlier release expanded cannot be mended, since its text was never stored: `TestKnownIssueAPatternThatWasStoredAsAListSkipsAddedSubregions`.
