# Handing a storm on

An inquiry or a modeller wants days of the whole network, in a form that their own tools open, and wants to know that nobody has edited it. Three days are 345 million readings.
A proof holds 300,000, and CSV at about 60 B a row would take 20 GB with nothing signed.

## Who writes the files, and what is signed

| Option | For | Against |
|---|---|---|
| The client writes Parquet, and the server signs its hashes | Least code | The server would sign anything that a viewer sent, so the signature would mean nothing |
| The client signs with `authority.json` | No change to the server | Whoever exports would need the secret that can forge every reading |
| The client writes Parquet, and the server signs a digest of the rows | The control center does less | 38 B a row cross the link, and `verify` must decode every row and trust its Parquet reader to see what DuckDB sees |
| **The server writes Parquet, and signs the bytes** | 3.9 B a row on the link. `verify` is SHA-256 | About 160 ns a row of the control center's CPU, at the lowest priority |

Only the last was built. A piece is one ordinary long answer, so its label comes from the one place that says `complete`.

A last signature over the whole manifest would have had the server check and sign what a client sent. It is not needed: the piece with the alarms fixes the window and subregions, and `verify` demands that the others cover those exactly once.
So pieces from different replicas and days make up one export, and that is all that resuming takes.

A piece is made whole before it is sent. One that fails half way is then an ordinary refusal, which the client's failover already handles. It is at most 6 million rows, or about 25 MB. The client halves a window that has more, or over 200,000 gaps.

## Figures

Three days of 16 subregions, 27.2 million readings, with the network and the client on the same two cores:

| | Time | Size |
|---|--:|--:|
| `levee export`, which waits for the watermark, syncs and reads back | 5.5 s | 105 MB |
| `levee verify` | 0.11 s | |
| DuckDB, writing the same rows from its own table with Zstandard | 3.4 to 3.5 s | 167 MB |
| `levee query --format arrow`, of half the rows | 2.7 s | 519 MB |

Encoding is 59% of the control process's CPU, and reading the store 20%. The columns `kind` and `label` cost no space but 14% of the CPU, since the library looks each string up.
They stay, because a row that has lost its label in a filter is how a reader comes to trust too much. An export is not on the critical path, so it was not tuned further.

## What trying it on several shards found

| Found | Now |
|---|---|
| Mending a piece that lacked one file replaced its readings too, with nothing if they had expired | It refuses a worse piece, and does not ask again for one that has begun to expire |
| One expired hour made a piece of up to a day `unavailable` | A piece ends a minute inside the retention |
| Behind nginx 1.22 no export ended. It takes the first 102 for the reply, and then waits for the connection to close | The recipe drops `Levee-Progress`. Closing after every 102 would cost direct clients a handshake for each long query |
| With a tenth of all readings lost, 7 million rows and 0.8 million gaps took 63 s on a busy machine, and starved shards into `unavailable`. To place each gap, a whole segment was parsed again | A lookup keeps the segment's readings: 7 to 13 s |
| Two exports to one directory overwrote each other's files | The second is refused |
