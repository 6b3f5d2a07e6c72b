# L20: a confirmed token was lost with the control disks

**How it showed.** With all storage up, a token was confirmed, and both control disks were wiped 200 ms later. The token and its entry in the operator log were gone. A revocation would have gone the same way.

**Cause.** A revision was confirmed as soon as a second control process had saved it. Storage was waited for only if there was no such process.

**Fix.** A revision is confirmed once two storage nodes have saved it, or after a short wait one. A replica whose own links are broken takes a peer's word for that.
A second control disk will do only while most storage nodes are down, or none can save. Otherwise the command gets 503, and is safe to repeat.

**Cost.** A change of tokens, rules, keys or settings takes one or two round trips to storage longer.

**Tests.** `TestWhileStorageIsUpARevisionIsConfirmedOnlyOnceStorageHasIt`, `TestWhileStorageIsOutTwoControlDisksConfirmARevision` and `TestAPeerMayVouchThatStorageHasARevision`.

**An independent try** read the ways to a confirmation, and found none that skips storage while it is up. Undoing the fix fails its test.
