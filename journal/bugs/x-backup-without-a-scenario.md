# `backup` exited with 0 for a backup that `restore` refused

**How it showed.** The authority's `scenario.yaml` was missing or empty. No process reads that copy, so nothing showed until the restore. A model tester of the operator's tools found it, on real processes.

**Cause.** The backup checked the keys, the plan and the stores, and copied whatever other files were there.

**Fix.** It first reads the scenario, and fails with the cause.

**What failed.** At first that opened the logger files which the scenario names. A model tester of the fix moved one, and no backup could be made, though none holds those files.

**Cost.** None.

**Test.** `TestNoBackupIsMadeThatCouldNotBeRestored`, on real processes.
