# A lost network's control folder was accepted if it had no revisions

**How it showed.** A restored control process refuses a folder of the lost network, whose horizons would have the restored readings deleted again. It did not if that network had never had a revision. A model tester of the operator's tools found it by reading.

**Cause.** The folder was known by its revisions alone, and a restored one has none either until it has run.

**Fix.** A folder with a store and no revisions is refused if its keys are from before the restore. A share that is copied over it brings new keys, so a control process that starts with no revisions also leaves the file `unrevised`, and that is refused too. A backup may have that file, so a restore removes it. A folder whose store has been wiped is accepted.

**What is not seen.** A `data` folder that is brought over alone, and a share that is copied over the folder of an earlier release with no revisions. Neither has anything that tells its era.

**Cost.** One empty file.

**Test.** `TestAControlProcessDoesNotStartInAFolderOfALostNetworkWithNoRevisions`, `TestANetworkWithNoRevisionsStartsOnceItIsRestored`.

**What is left.** A lost control store still passes if only its `data` folder is brought over, or if the share is copied over an earlier release's folder with no revisions. The runbook does neither. Such a folder has the same files as a restored one that has run and lost its `revisions.json`, which must start.
`TestKnownIssueALostControlStorePassesOnceTheShareIsCopiedOverIt`.

**Later.** Since `ad9693ab` a survivor never joins, and only its readings are imported. The expected failure named here went with that change.
