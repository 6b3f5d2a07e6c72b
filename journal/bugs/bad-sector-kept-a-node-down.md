# One unreadable sector kept a node down

**Found** by a model that tested storage nodes and control stores.

**Seen.** Each start stopped with `input/output error`. Nothing was set aside, and there was no `disk` alarm.

**Cause.** No EIO condemned a store, since it might be a failed write. The scrub was to decide, but the same read stopped the process first.

**Fix.** The error says whether it was a read. A failed read marks the store as damaged.

**Cost.** A read that fails only once, as with a loose cable, now has the store rebuilt. Its files are kept.

**Test.** `TestAStoreWithAnUnreadableSectorIsSetAside`.
