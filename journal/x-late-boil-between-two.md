# A late boil between two acknowledged ones asked nobody

**How it showed.** A subregion had a boil at each end. While the control processes were down, a third came and went 150 m from either. Its readings arrived, and nobody was asked. A model tester of the core promises found it, on real processes.

**Cause.** Renewals and late findings recorded only the length from their first place to their last. A backlog was held against every record's place, and not just those that had asked.

**Fix.** Those records list their places too, and a backlog is held only against the places that have asked, as readings that come on time are.

**Cost.** A late alarm of an earlier release still covers all between its places.

**Test.** `TestALateBoilBetweenTwoThatWereAskedAboutAsks`.
