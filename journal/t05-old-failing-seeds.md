# T5: twelve older seeds still failed

**How it showed.** [The last campaign](last-campaign.md) left them untraced. A model that audited the journal traced most.

| Seeds | Cause | What was done |
|---|---|---|
| 1900079, 1900176, and 1900170, 2000485, 2000495 | Sensors that do not roam leave a thin place where it is, and the few there run out of transmit budget | Open: see below. The last three now pass by chance |
| 1900593, 2003006, 2003936, 8100757 | In a sparse subregion the way to storage breaks for moments, and a few readings come late | Readings whose way was broken get a second look a minute later. It delays no other check |
| 1802737 | 5.9 MB cannot cross the link in four minutes | The next disk waits up to two minutes more, but only while a holder's link is full |
| 2001392 | An action was on two control disks, with all its storage out, and both were wiped at once | Excused only if no replica had 15 s to copy it from another |
| 2002197 | An early reading was logged again among fresh ones, and expires with them | Excused only while each batch that has it also has a fresh reading |
| 2002371 | A true second alarm came with a backlog, after the first was cleared | The operator clears once more, as for a first alarm that comes late |

**Open.** Where sensors stay within about 60 m of home, a thin place's backlog may never drain, even with 140 in 500 m. Its slots are gaps, and after about four hours sensors discard their oldest readings, which had no receipt.
Every path from behind it crosses those few sensors, and their transmit budget is what the batteries' life rests on. So only the plan can mend it, and `docs/planning.md` says how.

**Cost.** None in the product.

**Tests.** `TestKnownIssueSensorsThatDoNotRoamFallBehind`, `TestAnActionMayGoOnlyWithEveryDiskThatCanHaveHadIt`.

**An independent try** found the excuse for 2001392 too wide, since it allowed any time between the wipes, and that any node's full link excused a slow refill. Both were narrowed.
