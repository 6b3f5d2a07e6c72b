# Earlier releases, checked against 0.7.0

## The question

The tests open archives that each release made once. Does fresh data, made by each release's own commands, open whole too? Does `levee upgrade` take a running 0.6.0 of many shards under load? Do 0.6.0's programs still work?

No fault of the product was found. The changelog lacked one step, for the columns of `levee latest --csv`.

## Stored data

`bench/upgrade/earlier.sh` ran four shards of two subregions for three minutes with each release, with a flood, attackers, dead sensors, an acknowledgement, retirements, an enrolment, and a note and a token where the release has them. From 0.2.0 on, the older readings were sealed.
`b10f6f84` then started a copy of each network, restored each backup, and was asked about the same window. `dfa0c907` did so again for the first and the last.

| Release | Rows | Gaps | Network | Backup | Proof | Export |
|---|--:|--:|---|---|---|---|
| 0.1.0, `7cfea8b` | 3,202 | 13 | The same rows, and more gaps | It has none | Verified | It has none |
| 0.2.0, `99ce283` | 3,280 | 23 | The same | The same | Verified | It has none |
| 0.3.0, `2a44dd6` | 3,298 | 23 | The same | The same | Verified | It has none |
| 0.4.0, `ae4e4300` | 3,332 | 23 | The same | The same | Verified | It has none |
| 0.5.0, `f1603248` | 3,421 | 23 | The same | The same | Verified | Verified |
| 0.6.0, `49f4b488` | 3,407 | 23 | The same | The same | Verified | Verified |

*The same* is every row's sensor, subregion, time and value, every gap with its cause, and each part's label and counts. Each alarm kept its id, opening and acknowledgement, each action was in the log, and the named token still worked.

- 0.1.0 let a retirement excuse the past, and charged a silence to fewer subregions. Its gaps are all still there, with further ones of the dead sensors. The changelog of 0.2.0 has the retirement.
- One danger over all four shards becomes four, one in each block. Each has an id that the old alarm listed in `includes`.
- An export of 0.6.0's window, made anew by 0.7.0 and compared by DuckDB, has the same columns, and the same readings, gaps and actions row for row. Its labels differ only in their watermark, and its alarms as above.

**A wrong guess.** The first pass showed every alarm missing from four networks. A plain `levee up` adds standbys and gateways, and restarts the replicas for that just after it has begun to answer. The script had taken a refused list for an empty one.

## An upgrade under load

`OLD=levee-0.6.0 bench/upgrade/run.sh` has 20 machines on loopback. These runs had shards of 40-sensor subregions, and a flood over 16 subregions. The load is 0.6.0's own, so it also shows 0.6.0's Go client at work before, during and after the upgrade.
Every run had the stores in memory, on a machine that was busy with other checks.

| Shards | Cores | The command | Without an answer | Checked |
|--:|---|--:|--:|---|
| 8 | 3 | 19 s | 4.0 s | 5,601 answers and 1.8 million rows, and then 1,440 answers of this release's load. All guards held, and no false alarm was raised |
| 12 | 3, which were full | 37 s | 21 s | 6,831 answers and 2 million rows. 1.4% of healthy parts were `unavailable`, and one replica twice had `control-down` |
| 12 | What others left | 23 s | 3.2 s | Not reached. The script's last query was refused just as the machine filled up, and the reason was not kept |
| 8 | What others left, almost none | 115 s | 119 s | 1,392 answers. Most queries were refused |
| 12 | The same | Gave up with status 3 | | Not reached. It named a control process that did not answer, and said to give the command again |

Each upgrade that ended added a standby for each shard, and four gateways. In the first two rows the window of the whole run was `complete` a minute later.

**No answer was wrong in the three runs that were checked, but the checker reported one promise as broken in each,** 71, 38 and 14 times: that a place which meets a rule has an open cell.
0.6.0's load does not know an alarm's `cells`, and so records none. I left the checker as strict as it is. The script now ends with a load of this release, and that broke nothing.
So that one promise was not checked across the upgrade itself. The recorder's drill `upgrade-wide` follows alarms through it.

## Programs that follow 0.6.0's manual

| Compared with 0.6.0 | Found |
|---|---|
| 61 commands and their 467 flags, with short forms and defaults | All are there, unchanged |
| The packages `api` and `client`, by `apidiff` | No incompatible change |
| `openapi.yaml`, node by node | Only the event `merged` is gone, as the changelog says |
| 58 commands and 21 requests, given to each release on its own copy of one network | The same exit statuses and HTTP statuses. Readings, series and overviews of a fixed window are equal in JSON but for the watermark. Other JSON lacks no field, but for two that only a process in trouble fills |
| The same 58 commands of 0.6.0's program, against this release's servers | The same exit statuses. It also follows a stream, and verifies this release's proof, export and kept answers |
| 41 metrics | All are there |

Text differs in `levee alarms`, `tokens` and `status`, as the changelog says. `settings` has two more rows, and `latest` words its silent line differently.
`levee latest --csv` has four more columns at its end, which breaks a reader that counts them.

**Not shown.** 0.6.0's recorder is a large program that was written from that manual alone. Two of its drills were started against this release, and ran out of time before their verdicts.
