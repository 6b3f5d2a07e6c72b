# A2: added subregions had no rules

**How it showed.** After `danger: []` on an uneven levee, or a rule with `subregions: all`, a flood in a subregion that `levee grow` added raised nothing.

**Cause.** What was stored was the expansion for the subregions of that day. So was a pattern such as `every 2`, and the file that `levee rules --yaml` wrote of the defaults.

**Fix.** A revision holds what was meant: no list for the defaults, no subregions for all, and a pattern as it was written. The defaults list their commonest fit first and for all, so a copy of them covers added subregions too.

A list without the new mark `Literal` may be an expansion. If it equals the defaults of its day, it is read as the defaults. If its rules of one name covered the whole levee, the first of them is read as for all.
That errs towards an alarm. A scenario's list has no mark, and is read in this way too. `levee rules` and `levee grow` name each subregion that no rule covers.

**Cost.** A new optional field in a revision. A rule's `subregions` in the API can be a pattern. `/v1/rules` has a new field, `unwatched`.

**Tests.** `TestRulesFollowGrowthAsTheyWereMeant`, `TestTheDefaultRulesFitSubregionsThatAreAdded` and `TestPatternsInRulesAreNotExpanded`.

**An independent try** read how defaults, `all` and patterns are stored and read under growth, and found nothing new. It left a pattern that an earlier release had expanded, whose text was never stored.
A list without the mark that is all that a pattern had in its day, such as `0,2` of four, now goes on into added subregions, under a name of its own so that it displaces no rule. If it was meant as a list, the cost is a rule too many.
`TestAListThatMayHaveBeenAPatternGoesOnIntoAddedSubregions`.

That left `every 1 from 2`, which was stored as a range to the end, and a pattern that had only one subregion. An added subregion that would have no rule now gets those of an unmarked list that ran to the old end, or had only the last subregion. The same test has these cases.
A model that tested that fix had the last subregion's exception carried on in place of its range's rule. Of several with one name, the widest now goes on.
If it was meant as a range, the cost is a rule too many, until the rules are applied again.

A single subregion further in stays a list. `5` and `every 10 from 5` were stored as the same bytes, so no step can be known. What has no rule is named.

**One limit for each reach.** A model that tested the operator's tools gave subregion 0 a limit of 200 kPa and 1-3 one of 80, under one name. Added subregions got only the first, and a flood there raised nothing, as in 0.5.0.
To take the first errs towards an alarm only if it is the strictest. The one that ran to the old end now goes on beside it, under a name of its own. To put it in the first's place would have loosened, at an upgrade, a limit that a grown network already goes by.
The cost is a rule too many. `TestAddedSubregionsGetTheLastReachsLimitToo`.
A model that tested that fix found that with nine such names, the added subregions have more rules than `rules apply` takes. To drop some could miss a flood, so that is open: `TestKnownIssueAddedSubregionsCanGetMoreRulesThanCanBeApplied`.
