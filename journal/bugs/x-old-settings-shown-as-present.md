# Four commands printed a cut-off replica's state as the present

**How it showed.** `levee revisions` dropped the list's `unreachable`, and `tokens list`, `rules` and `settings` the mark of a degraded reply. A model tester of the clients saw it by reading.

**Cause.** The client keeps a degraded reply if no replica has a better one, and told its caller nothing.

**Fix.** `levee revisions` says what it lacks and exits with 1, as `levee actions` does. The others warn that what they print may be old.

**Cost.** `levee revisions` can exit with 1.

**Test.** `TestWhatIsInForceAtAProcessThatIsBehindMayBeOld`.
