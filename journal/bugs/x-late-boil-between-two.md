# A late boil between two acknowledged ones asked nobody

**How it showed.** A subregion had a boil at each end. While the control processes were down, a third came and went 150 m from either. Its readings arrived, and nobody was asked. A model tester of the core promises found it, on real processes.

**Cause.** Renewals and late findings recorded only the length from their first place to their last. A backlog was held against every record's place, and not just those that had asked.

**Fix.** Those records list their places too, and a backlog is held only against the places that have asked, as readings that come on time are.

**Cost.** A late alarm of an earlier release still covers all between its places.

**Test.** `TestALateBoilBetweenTwoThatWereAskedAboutAsks`.

## A second boil that was 20 to 50 s late

**How it showed.** The same tester had the control processes down for 48 s, in which a second boil met a rule of 30 s and went. Nobody was asked, though a shorter or a longer stop did ask.

**Cause.** Windows under 88 s old were left to the look at the present, which goes back only as far as the rule.

**Fix.** Such a window that meets the rule in a new place now asks, as if in time.

**Test.** `TestASecondBoilAsksOnceHoweverLateItsReadingsAre`.
