# Settings change without a restart

A change of a setting restarted every control process in turn. That took 18 s at 25 shards, ended every stream, and stopped a shard that had one replica.

Retention, `seal_after`, `remind`, the stretches and the webhook change nothing that a process has built on. Growth and a change of replicas do, and still restart it.

| Option | Outcome |
|---|---|
| Overwrite the plan, as a storage node does | Not built. A control process reads its plan outside its lock |
| Hand each part a new plan | Not built. Dozens of parts hold one, and they would differ for a moment |
| The plan stays, and `InForce` derives the settings from the revisions | Chosen. A setting is in force as soon as its revision is, with no step that could be missed |

The price is that the plan's own fields go out of date. `internal/settings_test.go` fails for code in a control process that reads them.

A restart also made a process ask again, before anything expired, whether anybody knew of later settings. A changed retention now does that itself.
The drill `settings-in-place` lengthens the retention before the first readings would expire, and requires that they stay and no process restarts.
