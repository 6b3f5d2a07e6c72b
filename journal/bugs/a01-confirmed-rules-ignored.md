# A1: rules were confirmed, and then ignored

**How it showed.** `levee rules apply` succeeded, and the old rules stayed in force. One unnamed rule with a share and a `within` was enough.

**Cause.** A rule with no name is named by its description, after the check. That can pass the 100 bytes of a name. The list was stored with the long name, each process checked it again, and dropped it without a word.
A replica whose plan was behind a growth dropped a list that named an added subregion in the same way.

**Fix.** A name that is the rule's own description has no limit. `danger.Read` takes whatever `Book.Stored` gives, under any edition of the plan, so lists that were dropped come into force at the upgrade, and their time is
[judged again](a05-flood-under-void-rules.md). A list that still cannot be read is reported by `/v1/rules` and `levee rules`.

**Cost.** A name in the API can be longer than 100 bytes. `/v1/rules` has a new field, `unreadable`.

**Tests.** `TestRulesThatPassTheCheckAreReadBackTheSame`, `TestWhatIsConfirmedOfRulesIsWhatEveryProcessHas`, `TestAProcessWhosePlanIsBehindKeepsTheRulesForWhatItHas` and `TestAListThatAnEarlierReleasePassedOverIsInForceAndItsTimeIsRetried`.

**An independent try** read the path from the file to each process's book, and found another confirmed rule that was not in force: `{name: wet, above: 80}` followed by `{name: wet, above: 100, level: action}` left no warning anywhere.
`apply` now refuses a rule that is replaced everywhere by one of another level, kind or direction. To give a rule other figures by its name still works. A scenario is not held to this, since a network that has one must start.
`TestARuleIsNotLostToAnotherSortOfItsName` shows it.
