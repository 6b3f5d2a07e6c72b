# An empty control process

## The problem

With a full shard and four days, an empty control process answered for the present after about 14 minutes, and raised a false `node-down` alarm over 177 subregions. A live twin did not help: the process fetched every unsealed batch through it, and checked each again.

A full shard's unsealed logs are about 3.3 million batches and 24 million reports. On busy cores a batch cost 75 µs for its signature, 17 for its tags and 28 to enter and write. That is 400 core-seconds, and the last 90 are under one lock. The twin's store is about 3 GB, which is 24 s at 1 Gbit/s. So only a copy can meet a minute.

## The copy

| Option | Verdict |
|---|---|
| Trust the twin's batches, and skip their checks | Not built. The 90 s under the lock stay, and so does judging them all for danger |
| Start from the logs, copy meanwhile, and swap | Unsound. The process would give up a disk on which it had confirmed operators' actions |
| Copy the ledger without its segments, and fetch those later | Unsound. The tracks would say that a slot was heard while its row could still be lost, and no gap would show |
| Copy Pebble's files before the node opens | Chosen. A checkpoint is what the twin would find after a crash, so every argument for an old disk applies |

The process is away while it copies. So it gives up a copy that cannot beat the logs: see `catchup.CopyDeadline`. A store of over 30 GB is therefore never copied, and nor is one of 3 GB over 100 Mbit/s.

| Case | Why it is safe |
|---|---|
| The twin is empty, or both are | It offers nothing until it has caught up. An empty process listens early, so that the other is refused at once |
| It is behind, or rolled back | The copy is an old disk. Without `Met` it doubts its lists until it has met every replica |
| It is damaged | Checksums and write numbers are checked first. If a copy proves damaged later, none is made until an hour after it, or the two would go round for ever |
| It is of another era or release, or rekeyed | The link's own handshake refuses it, and the stamp in the store is compared too |
| Either dies | The copy gets the store's name last |

One thing was not obvious. Three places took "has some readings" for "has kept its disk", such as the rule by which a wiped holder is trusted again. A copy has readings and has kept nothing, so those now ask `hadRead`.

The first version left the pace to TCP, with a cap. On a link of 80 Mbit/s, TCP's window of 6 MB would be 600 ms of queue, ahead of the twin's probes. The sender now narrows a window of its own once pieces queue for 20 ms. In a model of links from 8 Mbit/s to 2 Gbit/s, it uses over 96% of each, and the longest queue is 30 to 100 ms.

## From the logs

Twenty subregions with four days, on four cores that storage shared, on a busy machine. One run each, so small differences mean nothing.

| Change | Present after | Core-seconds | All after |
|---|--:|--:|--:|
| None, with 5 hours unsealed | 39 s | 88 | 64 s |
| Tags checked before the lock, and each report parsed once, with 4.5 hours unsealed. Segments had a new layout too | 26 s | 63 | 42 s |
| A memtable of 16 MB, for 1 MB | 26 s | 50 | 40 s |
| Twelve fetches at once, for four | 21 s | 45 | |

The first change took a batch's time under the lock from about 60 µs to 28. The last was not kept, since more replies would queue for the lock ahead of probes. A reply's signatures are checked on four cores instead, which also helps a process that gets everything through one peer. That was not timed by itself.

A table of the key's multiples took a signature from 47 µs to 27, and accepted exactly what `crypto/ed25519` does. I had guessed at a third. It saves a sixth of a refill's CPU, which does not pay for a second verifier. It is in the commit "Try a table of a key's multiples for long runs of signatures".
Checking only the last signature of a run is unsound: the chain proves the earlier batches' bytes, but a cheat can put a bad signature there, and the proof that needs it would then fail.

Reading the newest batches first would not give an earlier `complete`, since any batch may hold a second version of a present slot.

## A full shard

This is a full shard with one day and 40 minutes unsealed, with the sites 40 ms apart. Four cores ran all of it, storage and sensors included. It is one run of `bench/empty/run.sh 1 --set past.originals=40m --set 'sites.between={round_trip: 40ms}'`.

| The empty process | Present after | All after | Meanwhile |
|---|--:|--:|---|
| Beside a twin with 825 MB | 9 s | 10 s | The twin's 73 answers were all `complete`, with a p99 of 125 ms |
| Alone, from storage | 125 s | 182 s | It had 1.1 cores. Its live p99 was 2 s while it fetched segments |
| Both at once, from storage | Over 277 s | | Each took sound nodes for down thousands of times, and false alarms followed |

## The false alarms of two refills

The guess was that two refills take the cores that storage needs. But each storage node used half a percent of a core.
The second guess was that replies pile up in the signature check. Goroutine dumps showed at most five there.

`ss -uan` showed the queue: 20 to 130 kB lay unread in the sessions' sockets. One goroutine reads them all, and half its samples waited for the lock.
The four turns for long fetches were renewed every beat, so that a slow link could not hold one. So the process asked for 40 more portions a second, however few it had read.
Replies to probes lay behind those. The grace for an overloaded process did not count that wait, since its meter has a pipe of its own.

The port now knows for how long eight or more sockets have had datagrams waiting, without a break. Meanwhile turns are renewed only once a second, and that time counts towards the grace, whose cap stays.
It takes eight so that one captured node cannot bring this about by a flood. The two changes were not measured apart.

A full shard with 30 minutes unsealed, sites 40 ms apart, and both replicas wiped. All 210 processes were on two cores. One run each:

| | Times that a sound node was given up | Alarm records that blame storage or the links |
|---|--:|--:|
| Before, in 90 s | 1,315 | 1,056 |
| After, until both had caught up, at 92 and 110 s | 1 | 0 |

## Four days, at full size

Making the past had taken most of 13 minutes. Each batch is now signed once for its three copies, and the stores have larger memtables and one sync at the end. Together, it takes about 50 s.

These are `bench/empty/run.sh 4` on a quiet machine with 32 cores. The first four rows had one replica and one sandbox, and the others two replicas and another, so they were not run in turn.

| From storage | Present after, s | Under the lock, s | CPU, s |
|---|--:|--:|--:|
| Signatures on eight cores, for four. It had been 177 s | 172 | 117 | 803 |
| … eight fetches at once | 168 | 126 | 860 |
| … four, and 1.5 GB before garbage is collected early | 177 | 121 | 817 |
| … twelve, and 1.5 GB | 171 | 133 | 860 |
| Eight fetches, compactions in parallel, and fewer look-ups of pages | 152 | 112 | 820 |
| … and the reader of the port waits for no lock until the process has caught up (kept) | 140, 143 | 104, 108 | 810, 813 |

I guessed at the fetches and the garbage collector, and neither mattered. Each of those runs wrote 17 to 18 GB for 1.8 GB of logs, through one compaction at a time.
In `BenchmarkRefill` a batch took 15.1 µs, and 11.4 once 48 layers of tables might wait, for 12. Writing eight logs to their end before the next gave 10.2. That was not built, since a process calls itself ready 15 s after half its logs are.

That missed the target of 120 s. The lock was held for three quarters of the time, and I took 105 s for the floor while one lock covers all logs. No part of that dominates: the ledger has 45%, the archive 20% and the detector 10%. A smaller machine is bound by CPU, of which signatures are 40%.
The past has a batch each second, where a running node makes 0.4 in `calm` and `storm`, and one in `peak` made 1.6. So an ordinary day has under half these signatures.

| In one of those runs | Present after | All after | Meanwhile |
|---|--:|--:|---|
| From storage | 140 s | 335 s | No alarm. While it fetched segments, 16 of its 615 answers were `unavailable` and 2 took over 3 s. That was not traced; four other networks shared the machine by then |
| Beside a twin with 3.8 GB | 24 s | 24 s | The twin's 252 answers were all available, with a p99 of 28 ms |
| Both at once, at the first start | 167 and 176 s | | |

## Less under the lock

That was no floor. A profile of a full shard's refill showed mostly cache misses and allocations, since a reply has only about seven reports of each sensor.

| Under the lock | Share of a reply's time before | Change |
|---|--:|---|
| The write queue | 8% | One copy of each write. It is indexed only for a reader, and Pebble takes a burst as one write |
| Each sensor's newest report, for the clock | 8% | A table in place of a map |
| The detector | 12% | The same, and a claim's band is tested before its place |
| The record of late arrivals | 5% | A sensor's runs are joined as they come, so fewer are sorted |
| The log's index | 6% | Entries are sized first |

Twelve fetches are now out, for eight. These changes were not timed apart. This is `UNTIL=present bench/empty/run.sh 4` on 32 quiet cores, with the two builds in turn on one network:

| | Present after, s | Under the lock, s | CPU, s |
|---|--:|--:|--:|
| Before | 135, 143, 145 | 101, 108, 109 | 787, 811, 820 |
| After | 122, 120, 121 | 90, 89, 91 | 773, 767, 764 |

**The target of 120 s is missed by a second.** With three subregions the lock's time fell from 1.52 to 0.96 s, so I had expected 90 s. A full shard gained under half of that share.
The limit is still the lock, at 90 s. For about 30 s more it is free, in both builds and with eight fetches or twelve. My guess is that those go in waking its next holder, but that was not traced.
The next step would be to enter a reply's batches in one call, and different subregions side by side. Neither was built.
