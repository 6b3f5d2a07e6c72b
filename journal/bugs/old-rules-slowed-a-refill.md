# Old sets of rules kept a wiped storage node out

**Found** by a model that tested the product's guards.

**How it showed.** A wiped node's subregion was `unavailable` for 10 s with no edits, for 42 s after 20 edits of 200 rules, and for 143 s after 100. That was in the simulator, with 13 subregions on `storm-cellular` links.

**Cause.** A node acts on nothing until it has every revision, since any may lock out a thief. Every set of rules is a revision, and is kept for good.

**Fix.** A storage node only keeps the rules, and they bear on no other revision. So a long backlog is sent with the rules last, and the node is current once it has all else. The same runs take 10, 15 and 19 s.

**Rejected.** To drop old sets would change how past alarms replay, and 0.5.0 compares whole books.

**Cost.** Up to 10 more bytes in a note, once rules have been applied. The node still fetches every set, and confirms no later revision until it has.

**Tests.** `TestOldSetsOfRulesDoNotKeepAWipedNodeOut` and `TestANodeThatNeedsNoRulesIsCurrentOnlyOnceItHasAllElse`.
