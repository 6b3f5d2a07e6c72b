# A3: a rule crashed every control process

**How it showed.** A rule with `within: 5e-324` was confirmed. Every control process then panicked, and again at each start.

**Cause.** The length was divided by the subregion's, which gave 0, and so no cells to judge.

**Fix.** A length is at least one cell, as any other tiny one was already. A network that has stored such a rule therefore starts, with the rule in force. An infinite length or rise is refused.

**Cost.** None.

**Test.** `TestALengthOfAnySizeIsJudged`.

**An independent try** read the checks on each field of a rule for another crash, and found none.
