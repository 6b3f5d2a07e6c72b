# A Go query with `Last` and `To` was answered for another window

**How it showed.** The client sent only `Last`, so the answer was about the time up to now. A model tester of the clients found it by reading.

**Cause.** `Query.Values` left out `From` and `To` if `Last` was set, so the server could not refuse them.

**Fix.** It sends all that is set. Queries, streams, series, overviews and proofs then get the server's refusal.

**Cost.** A program that sets both gets an error, and must clear one.

**Test.** `TestAQueryWithTwoWindowsReachesTheServerWithBothAndIsRefused`. An earlier test demanded that `To` be left out, and now asks that only of a query without one.
