# A power cut left small files empty

**How it showed.** On ext4, a power cut 4 s after `levee fault kill sensor` left `field-faults.json` empty, and `levee up` would not resume. `public.json` could go the same way after a change of settings. A model tester of the core found it, on real processes. It cut the power of a loop device.

**Cause.** There were two ways to replace a file, and one renamed it without a sync.

**Fix.** There is one, which syncs.

**Cost.** One sync for each such file, such as a process's address at its start.

**Tests.** `TestAFileIsReplacedOnlyOnceItsContentsAreDurable`.
