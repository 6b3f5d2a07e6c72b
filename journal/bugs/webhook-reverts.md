# An upgrade or a new disk took the network back to an earlier webhook

**Found by** a model that tested the operator's tools. A model that read the code found the URL in the store.

**How it showed.** One control machine had run with `--webhook none` since a trial, and the real URL was given at another. After `levee upgrade`, a flood was posted nowhere. That also happened with a URL from `levee settings set`. A wiped control disk likewise brought back its machine's first URL. And the store, which any operator can fetch, had the URL in the clear.

**Cause.** Every start with the flag was a new order, and an upgrade repeats the command line. An order for the URL in force made no revision, and only the store knew that it had been obeyed.

**Fix.** A flag is an order only if it differs from the last that the machine was given. Each order makes a revision, and whether one is still due follows from the revisions alone. It is not due once a later one has been carried out.
Some flags cannot be told from an old setting: one at a directory's first start, or one that an earlier release left. Those count only if the network has never had their URL. A machine with no control process gives no order, so a move there changes nothing.
The store keeps the URL sealed. An older store's copy is sealed at the first start, and compacted out of its files.

**Rejected.** To drop the flag at an upgrade leaves every restart of a service. To delete the old key leaves the URL in Pebble's files, which a backup copies.

**Cost.** A machine that was last given A cannot bring A back with its flag, after another has given B. It says so, and `levee settings set` does it. Earlier backups still have the URL, and `webhook.json` is in a backup's plan beside the other secrets.

**Tests.** `TestTheSameWebhookAgainIsNoOrder`, `TestOnlyANewOrderChangesTheWebhook`, `TestAnEarlierReleasesWebhookLeavesTheStoresFiles`.

**A second tester** found that a new disk under a standing `--webhook none` still muted its machine, or ended the network's webhook: a directory with no record took the flag for a change. Now `none` is never an order at a directory's first start, and the flag is recorded beside a setting too. `TestOnlyNoneOverridesAWebhookThatIsASetting` shows the fix.

**A restored share** has a store and no record, so its standing flag still passed for a change. A share now has a past only once a control process has left its log there. To rehearse without alarms takes `--practice`. `TestARestoredShareTakesNoStandingWebhookForAnOrder`.

**A third tester** found two more ways, on real processes.

- Going back in place handed 0.5.0 the flag, which it takes for a new order. It also obeys any saved order that no revision has. The flag now passes from one program to the next in a field that 0.5.0 ignores, and an order that is not due is marked as obeyed in the store. So a run that `none` has muted beside a setting posts again after going back. A later start of 0.5.0 by its service still obeys the flag, as it always did. `TestTheNextProgramFindsNoWebhookInItsCommandLine` and `TestAFlagThatWasNoOrderIsNoneTo050Either`.
- That fix lost the flag in an upgrade from 0.5.0 after going back. The record of a standing `none` was then erased, so the next restart muted a setting. An upgrade that brings no flag now leaves the record alone: `TestAnUpgradeThatBringsNoFlagKeepsTheRecordOfAStandingNone`.
- A URL that was ignored at an added machine became an order on its new disk, since the network had never had it. A process that ignores one now says so in a revision. To ignore every first flag would have left a restored network's new URL unused. `TestOnlyANewOrderChangesTheWebhook` has the case.

**A fourth tester** gave the control machines new disks under 0.5.0, which records no flag beside a setting. Their standing `none` then passed for a change at every start. An upgrade that brings an unrecorded `none` now records it: `TestAnUpgradeRecordsAStandingNoneThat050DidNot`. The cost is that it also ends a mute that was meant for that run.

**Still open** where no upgrade brings the flag. That start looks just like an operator's first `none`: `TestKnownIssueAStandingNoneThat050DidNotRecordMutesAPlainStart`.

**Failed try.** Never muting without a record made that test pass. But a network of this release that began with no flag, and got its setting while it ran, has no record either. Its operator's first `none` then posted alarms, at that start and the next, where it mutes both today. To tell the two apart takes a new file, which an upgrade, a restore and going back would each have to get right. The try was undone.
