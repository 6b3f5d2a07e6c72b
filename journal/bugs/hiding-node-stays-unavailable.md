# A node that hides stays `unavailable` after a short break of all replicas

**Found by** a model that tested the console.

**How it showed.** After both control processes were down for 6 s, a node that played `hide` stayed `unavailable`, where it had been `suspect`. The answer's summary no longer spoke of misbehaviour.
In virtual time a break of 6 s did not show it, one of 21 s did in some runs, and one of 33 s did. The misbehaviour alarm stays open, and the part's reason names the cheat.

**Cause.** What a primary logs while no control process listens is on no backup, and the cheat does not hand it over. Nobody can vouch for those batches, and [`unavailable` outranks `suspect`](../kept-back.md). The summary goes by the label alone.

**The label is right.** After breaks of 21, 33 and 45 s, the part was `unavailable` for just as long as the cheat kept its batches back, and `suspect` within 10 s of its handing them over. Nobody can know which windows an unread batch bears on, so the milder label would vouch for readings that may be missing and unlisted.
A second holder would not help: a cheat can as well keep a batch from that one, or switch itself off.

**Fix.** The console's summary speaks of misbehaviour also where an `unavailable` part's reason accuses its node.

**Tests.** `TestAHidingNodeIsUnavailableAndNamedOnlyWhileItKeepsItsLogBack`, and a step of `TestConsoleShowsNothingOldAsPresent`.

The promise says `suspect` until the alarm is cleared, so this is a known issue all the same: `TestKnownIssueAProvenCheatIsNotSuspectAfterABreakOfAllReplicas`.

**Tried.** With `suspect` for an accused node whose log is unread, that test's issue went. But `TestAttack/hide-batches` failed, since 0.5.0 promises `unavailable` for just that conduct, and so does the table of labels for any unread log. It was undone.
To do so only for a proven node was not tried: being caught would earn it a milder label, and it could still switch itself off.
