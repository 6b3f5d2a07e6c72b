# W16: the console showed old things as present, and went blind after growth

The browser tests are steps of `TestConsoleShowsNothingOldAsPresent` and `TestConsoleFollowsGrowthOverTLS`.

## A live answer stayed `complete` with no server

A tab that was shown again began a new stream, which had no answer to take the label from. A tab that polls kept its label until the request timed out.
A `Standing` query now outlasts its streams, and the label has a timer of its own. Test: *a label lapses in every tab*.

## `missed` left out old gaps, and began before the network did

A gap may be filled during a break, after the window has passed it. So after a break the notice begins at the oldest gap, as in the Go client. A hidden tab counts as a break, and so does each poll.
A part that was unavailable in the first answer was missed from the window's start, even before the network's. `api.Lapses` did that too. The page also leaves out the time before it saw a subregion added.
Tests: *a break is missed from the oldest gap*, *an outage is not the present*, `TestNothingIsMissedFromBeforeTheNetworkBegan`.

## The map's highest value seemed to fall in an outage, and the age did not grow

Neither looked at the label. The highest value now has its time, and is unknown while the subregion is unavailable. The age counts from the last watermark that the page saw vouched for, or from a dead node's last audit.
Test: *an outage is not the present*.

## Working sensors looked dead while their node was out

The list knew only the ledger. It now asks the silence alarm's own rule whether an outage can account for each silence, and marks those `unheard`. Their state stays `silent`, so filters give what they gave.
The console offers no Retire for them. Cost: after an outage a lone dead sensor can be so marked for five minutes. Test: the same.

## A cut-off replica's lists looked whole

The page ignored `Levee-Degraded`, called an empty list with `unreachable` empty, and said nothing of an unfit process if it had no better. Test: *a process that is cut off says so*.

## The page could not reach an added replica

Its content security policy named the replicas of the time that it was loaded, and so did its stored copy. Loading it again on a change would fail once its own server is dead.
The policy now names only their scheme. Cost: it no longer limits where the page's own scripts may connect. Test: *the page moves to an added replica*, also over TLS.

Naming only the replicas was tried again in Chromium. The page's calls to an added replica were blocked. A script could still send text to another host by navigating there, which no directive forbids. So the narrow policy costs a failover, and would not keep a token in.

## A process numbered after a removed one served a broken page

The page took a process's number for its place in the list. Test: the last step over TLS.

## The report had no word of a time in which all replicas were down

Nobody was left to raise an alarm, and the readings were complete again afterwards. Each control process now records when it was ready and in step, under a new key, `Attended/`.
The report asks every replica, and names what none covers. It says so if one does not answer, or if the time is before any record.
Cost: a small write a second and a sync every 4 s. The record is on one disk, so a break can look longer than it was after a replica has been wiped, moved or removed.
Tests: *the report says when nobody watched*, `TestTheReportTellsWhenNoReplicaWatched`.

## Added subregions

One that has not begun is in no overview, so its dead node showed nowhere. The trust signal now names it. The report counted the time before it began as `unavailable`, and now leaves that out.
Tests: `addedSubregionShowsBeforeItBegins`, `TestNoTimeCountsBeforeASubregionWasAdded`.

## A trend said "the last 2 min" of any window

It now names the times of the steps that it rests on. Test: *a trend names its time*.

## The page jumped, and a second download was dropped

The last list could shrink, which moves a page that is scrolled to its foot. It now keeps its height, as the others do. Downloads shared one line and one busy flag, and now have one each.
Tests: *the foot of the page stays still*, *two files are saved at once*.

## A `hide` attacker stayed `unavailable` after all replicas were paused

The label is right. What a primary logs while no control process listens is on no backup, and this attacker refuses to send such batches when they are fetched. One that sends them is `suspect` again.

The trace showed a fault, though. A node leaves its chain after an outage, and only a denial about its present chain was held against it. So one that began to hide in the outage was never named.
A denial now counts for any of the last 16 chains that the same start was seen to write. A control process that has restarted since has not seen those, and raises only `node-down`.
Test: `TestACheatsBacklogAfterAPauseOfAllReplicas`.

**Still open,** as `TestKnownIssueThePolicyLetsThePageConnectToAnyHost` shows.
