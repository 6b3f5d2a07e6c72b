# Revocations and rules were confirmed that one wiped replica could forget

**Who found it.** The recorder's drill `lost-confirmation`, [earlier](x-revision-on-a-dead-twin.md). A model that reviewed the design saw that the argument for leaving it open rested on a choice.

**How it showed.** With storage out, two replicas confirmed rules or a revocation. One was wiped, or went back to a snapshot, while the other was down. It then judged by the earlier rules. After a snapshot it also took the revoked token.

**Cause.** Two control disks counted as a confirmation, though no disk in reach may have the change after those two faults.

**Fix.** The change is in force at once, as before, but is confirmed only once a storage node has it. Until then the reply is 503 with the type `urn:levee:unstored`, the command exits with 3, and the process that took it lists it as pending. A repeat with the same request id confirms it later, and undoes nothing.

A process whose own links are down now asks its peers until one has seen the change reach storage. It used to take their disks' word.

**Options that were not taken.** A 200 with a mark, as rotations have: programs that take 200 for confirmed would not read it. Withholding a new token's secret: relief staff need one in an outage, and a forgotten token lets nobody in. It is marked `unstored`.

**Other actions.** A flood must be acknowledged in an outage, so an acknowledgement, a clear, a note or a retirement still gets 200 from two control disks. That reply is now marked `awaits_storage`, and the command and the console say so.
A first try gave such commands status 3. That broke scripts which follow the manual, in which two disks are success, and the retirement of a replica, with no gain: the action is as safe as was promised, and nothing is left to repeat.
A 503 was not chosen, since every client would file the action again at each replica for as long as the outage lasted. Nor does the log call it `pending`: the checkers let a pending action be lost with one disk, and these must outlast that.
An unstored action can still be missing from an unmarked list, for which [no fix is possible](w02-short-lists-look-whole.md): `TestKnownIssueAListLacksWhatASnapshotOfAVolumeHasTakenBack`.

**Two faults of the fix,** which a model that tested it found. A token that revoked itself got the 503 from one replica and a 401 from the next, and the client told only the last. And `levee sensors revoke` took the 503 for a failure, and left the rest of its sensors in service.

**Cost.** While all storage is out, scripts that revoke or apply rules see a failure where they saw success, and each change takes about a second longer.

**Tests.** `TestWhileStorageIsOutRevocationsAndRulesAreInForceButNotConfirmed`, `TestAReplicaWithoutLinksConfirmsRulesThroughItsPeers`, `TestAChangeThatAnyReplicaHasPutInForceIsPending`, `TestAnActionThatOnlyReplicasHaveSaysSo`, `TestWhatOnlyTheControlCenterHasIsDoneAndSaysSo`, `TestATokenThatRevokesItselfInAnOutageIsToldThatItIsInForce`, `TestEverySensorIsRevokedThoughStorageIsOut`.
