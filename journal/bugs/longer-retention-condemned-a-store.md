# Lengthening the retention condemned a sound store

**Found** by seed 11 of the test that holds every view against the plain query.

**Seen.** A control process called its store damaged: "its segment of subregion 7 and period 7 is lost or altered".

**Cause.** The ledger deletes an expired segment a moment before the catalog forgets it. The catalog excused that by the horizon or by the retention in force. If that grew in between, neither did.

**Fix.** What is below the ledger's own floor is excused too.

**Test.** `TestLengtheningTheRetentionAsASegmentExpiresCondemnsNoDisk`.
