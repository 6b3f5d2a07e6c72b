# N13: one captured backup kept receipts from its neighbour's sensors

**How it showed.** Few or none of a subregion's readings got a true receipt, with no alarm, and the resends halved the batteries.

**Cause.** The primary waited only 100 ms for the second backup's shares, so a liar on the quicker link was always used. And a gateway sent whatever receipts a neighbour asked for, but only four for each report.
A neighbour could also log a copy of a report. That drew the receipt to its own gateway, and passed for a resend, which counts against the honest backup.

**Fix.** A resend waits up to 2 s for the other backup's share. Once most first receipts with one backup's share bring a resend, all wait for the other, for ten minutes. A backup that has been silent for 2 s is not waited for.
A node sends a neighbour's receipt only if it has heard no report of another subregion that the receipt would be steered to. Only what its own gateway hears counts as a resend, and a neighbour's copy gets a receipt of its own.

**Cost.** Where the backups' links differ, the receipt for a resend takes as long as the slower one. A liar on the quicker link costs 32 readings a resend every ten minutes. One that lies about under half of the reports costs each of those one resend.

**Tests.** `TestAQuickLiarDoesNotShutOutASlowBackup`, `TestABackupThatHasFallenSilentIsWaitedForOnlyOnce`, `TestANeighbourHasOnlyItsOwnSubregionsReceiptsSent`, `TestANeighboursReplaysNeitherDrawReceiptsAwayNorCountAsResends`.
