# A practice copy that an earlier release had restored could give the real network orders

**How it showed.** A model tester of the fixes restored a copy with 0.3.0, and upgraded. `levee sensors revoke 4 --dir practice` was carried out by the real network.

**Cause.** That release's `cluster.json` has no `era`, so the client named none.

**Fix.** If the file has none, `client.ReadConfig` takes the era from the revisions in the same directory, the root's or a control process's. Every command and Go program goes through it.

**Cost.** The client reads those files when it opens a network that has no era. A `cluster.json` of that release that has been copied elsewhere alone says nothing of its restore.

**Test.** `TestACopyRestoredForPracticeCannotTouchTheRealNetwork`.
