# The copies of an upgrade forgot an enrolment

**How it showed.** A spare was enrolled after an upgrade, and a query for it was `complete` with 5 readings. Every machine then went back to `before-upgrade`, and the same query was `complete` with none. In another run a revocation was gone, with no alarm. A model tester found it, on real processes.

**Cause.** Putting every copy back was a restore without a new era. Nothing that was left knew of the time in between.

**Fix.** A copy bears a mark, and `levee up` and the root's commands refuse it. `levee restore` takes the authority and one control store of each shard from the copies, and goes on as for any backup.
It takes only a store whose process had caught up, as a backup does. It drops the date of that store's last backup, or all the time since then would count as lost.

An era on the copies in place was not built. It would save storage its refill, but every store would need a second way into an era.

**Test.** `TestGoingBackToTheCopiesVouchesForNothingSinceTheUpgrade`, and the end of `TestOneMachineIsUpgradedAndGoesBack`.
