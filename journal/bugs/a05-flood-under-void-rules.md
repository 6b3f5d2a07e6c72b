# A5: a flood under the wrong rules was never judged again

**How it showed.** A flood passed under a revoked token's lax rules, or before new rules had crossed a cut. When the true rules of its time became known, no alarm opened.

**Cause.** Only a reading's arrival put its period on the docket.

**Fix.** The store has the editions under which readings have been judged. When the editions in force differ, every period from the first difference goes back on the docket, and is judged like a backlog.
The editions are written after the dockets, so neither a crash nor a revision that is learned at a start loses that. A store with no such record retries the time of the lists that were misread before [A1](a01-confirmed-rules-ignored.md) and [A2](a02-added-subregions-have-no-rules.md).

**Cost.** One new key, and a checkpoint at each change of rules. Ten minutes of a subregion's readings are retried each second, so a change that dates from a day ago takes under three minutes.

**Test.** `TestReadingsAreRetriedWhenTheirRulesTurnOutToHaveBeenOthers`.

**An independent try** read the retrial for void, late and reordered revisions, and found nothing. It did not measure a retrial of weeks.
