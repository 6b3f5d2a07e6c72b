# Recovery is late after long or many faults

**Found by** the campaign. None of these loses a reading or gives a wrong answer.

| Seed | What it showed | Cause | State |
|---|---|---|---|
| 66501447 | One of eight replicas has a healthy node down | [A follower stood by without probing](follower-stood-by-unprobed.md) | Fixed |
| 66501952 | Four minutes after a wipe on 256 kbit/s, a node lacks a copy | The link was full | The campaign was wrong |
| 66500640, three hours shorter | A reading outstays its retention | It was in a segment | The campaign was wrong |
| 66500640 | Nine minutes after 4.6 hours without power, a primary lacks a reading that a neighbour logged | The ration for adoption | Open |
| 64900397 | A late adoption, after a neighbour had swamped its log | The same ration, spent on older forgeries | Open, though the seed passes |
| 66300014 | An altered copy was reported 148 s late | The pace of checks | Open, though the seed passes |

## A full link

The node is wiped in the storm's last second, after an outage of two hours, and must fetch 5.8 MB. Its link was busy for all of the next four minutes, and it was 60 kB short at the end of them.
The campaign already allowed for an outage's bytes when it replaces disks after the storm. It now does so for a wipe in the storm too, less the time until the storm ends, and only for as long as a link is busy.

## A reading in a segment

With `seal_after: 1h` a segment covers 15 minutes. It is signed whole, so it goes once its last period has expired, with or without an outage. No answer shows an expired reading meanwhile.
The campaign wanted each reading gone two minutes after its own time was up. A sealed one may now stay until two periods after its segment's end has expired, which is no later for a segment of one period. `TestASegmentGoesOnceItsLastPeriodHasExpired` holds the product to both sides of that.

## Adoption

The two neighbours had logged 1.43 MB for the primary. It took 101 kB a minute from each, which is its ration to within 1%, and was done after seven minutes with power. Nothing is sent twice, and nothing waits.

The ration is a sixth of what the node may write, since it cannot tell a true report from a captured neighbour's forgery. `TestANeighboursForgeriesTakeOnlyAPartOfTheLogAndTheLink` holds it there, so that forgeries cannot hold up the node's own readings on a narrow link.
A quarter and a third were tried. Each passes this seed's case, and fails that test: forgeries take 27 and 35 kB in ten seconds, where it allows 20, and over a quarter of a second of a narrow link at once. Any fixed pace is also late after a longer outage, so the sixth stays. Meanwhile the readings are in answers, and on the three disks that hold the neighbour's log.

Test: `TestKnownIssueAPrimaryAdoptsLateAfterHoursWithoutPower`.

## Adoption behind forgeries

Seed 64900397 was traced on 0.5.0, whose adoption is the same as today's. Node 0 had swamped its log with forgeries of 512 bytes. Node 1 had a full disk, and then fetched that log, which it reads from the oldest batch on.
For five and a half minutes it adopted forgeries at its ration, 100 kB a minute. Five true readings lay behind them, and were adopted when the forgeries ended, 82 s after the campaign had looked. Only reports that are pushed to a running node pass such a queue.

**Tried.** Taking the queue's newest first passes the seed on 0.5.0. But the queue holds 4,096 reports, so 5,000 forgeries defeat it, and it failed two tests of adoption. It was undone. To read the whole log backwards needs another form of the stored mark, and then forgeries after the reading would hold it up instead.

Test: `TestKnownIssueAFetchedReadingIsAdoptedOnlyAfterTheForgeriesBeforeIt`.

## An altered copy

A link takes 20 checks a second, so with `seal_after: 1m` a round of two minutes reaches 2,400 copies. With that setting each period is a segment, and a node has so many after seven hours, or sooner after an outage. [The pace is bounded on purpose](../catalog-at-any-age.md), since each check is paid for, and no bounded pace keeps a round's length as the copies grow. Twice the pace was tried. It checks the test's 3,000 copies in time, but only moves the limit to the 3,600 at which the pace stops rising anyway, for half as many checks again on a link that is draining a backlog. It was not kept.

Test: `TestKnownIssueTheRoundRunsOverWithThousandsOfCopiesAndAShortSealAfter`. [Late sealing](sealing-late-after-an-outage.md) and [fast sensors after a flood](reboot-forgot-the-budget.md#what-is-left-is-capacity) have files of their own.
