# The copies of an upgrade forget an enrolment (open)

**How it showed.** A spare was enrolled after an upgrade, and a query for it was `complete` with 5 readings. Every machine then went back to `before-upgrade`, and the same query was `complete` with none. In another run a revocation was gone, with no alarm. A model tester found it, on real processes.

**Cause.** Putting every copy back is a restore without a new era. Nothing that is left knows of the time in between.

**What was tried.** A restore of a backup from before the upgrade is right: the window was `unavailable`, `levee import` brought the spare's readings back, and it offered to repeat the revocation. The runbook now gives that way first, and keeps the copies for when nothing has changed.
A fix would have the root begin an era on the copies, which a machine cannot sign by itself.

**Test.** `TestKnownIssueTheCopiesKnowNothingOfASpareEnrolledSinceTheUpgrade`.
