# Revisions wait for no disk

A revision was synced before it came into force. Tokens and rules had been moved off the control process's lock. But no batch may be read without a setting, rekey or revocation that its sender has, so those still synced under it. So did the process's own pins, datings and revocations.

| Option | Outcome |
|---|---|
| Save those aside too, and only then let them count | Not built. Batches would go unread meanwhile, so queries would be `unavailable` instead of slow |
| Let them count at once, and save on any goroutine | Unsound. The store's mark that a revocation was obeyed could outlast the revision that says which rows had been shown |
| Let them count at once, and put the save in the store's queue of writes | Chosen. The store is never ahead of the book on disk, and the special case for tokens goes |

A full disk already left revisions in force and unsaved, and such a copy confirms nothing. An exchange, a vote, a reply to an operator and a restart for growth each wait for the save, without the lock.

With `strace` delaying each of one replica's syncs by 2 s, a setting was changed and a sensor revoked, while one client asked that replica for 30 s. One run each, with four subregions:

| | Slowest query | `complete` | `unavailable` or refused |
|---|--:|--:|--:|
| Before | 9.8 s | 107 | 18 |
| After | 21 ms | 239 | 0 |

The simulator's saves take no time, so the campaign does not cover a crash between the two steps.
