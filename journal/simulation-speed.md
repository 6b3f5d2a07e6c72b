# How fast the whole network simulates

## The problem

Ten times real time at full size leaves 75 µs for everything that happens to a reading. The first whole version took 355 µs with no queries.
Unless they say otherwise, the figures here are CPU time in `storm` on a machine that was heavily loaded by other work. The versions in one row ran side by side; rows are not comparable.

## The wrong guess

I expected the radio to be the cost: some 13 transmissions and their link acks for each reading, each charged to 32 hearers. So the medium was built around
one array of stations sorted along the levee, where charging the hearers is a scan of a few cache lines. It is 4% of the time, and the whole medium about 15%.
I also expected signatures to matter most after that. They were 6%.

The cost was cache misses, everywhere. The same code took 244 µs a reading at 20 subregions and 355 µs at 200, and the top of the profile was
`sha256.(*Digest).UnmarshalBinary`: `crypto/hmac` restoring a saved state that lay five pointers away, for one of 40,000 keys.

## What was tried

| Change | µs a reading, before and after | Kept |
|---|---|---|
| A key is 64 flat bytes in a paged table, and HMAC is two calls of `sha256.Sum256`; a digest's tag is remembered between witnesses; a batch sealed in this process is not verified again | 355 → 300; heap 560 → 322 MB | all but the HMAC; see below |
| Huge pages for the heap | 300 → 250; later 206 → 181 | yes, from 50 subregions |
| The truth tap's map of slots becomes a paged table; the medium keeps a queue's head inline and reuses its lists of hearers | 186 → 181 | yes, barely |
| Together: the memory disk's keys inline in its tree, the paged table indexed without a map, no copy of a verified block, and key derivation without allocations | 163 → 161, within the noise | no |
| `GOGC=400` | 170 → 155 | no: an hour at full size keeps some 2.5 GB of logs in memory (extrapolated), and this would take five times that. Anyone can set it |
| Profile-guided optimisation | 197 → 195, twice the allocations, and 2 more CPU-minutes for a fresh build | no; never committed |

Between the second row and the third, sensors began to read beacons in batches and bitmaps became the default.

The flat key hashes four blocks where `crypto/hmac` hashes two, so it is slower in a microbenchmark. It was later taken out again; `3f7176f` has it.
Side by side on two simulated minutes at full size, it took 24.4, 26.0 and 30.8 CPU seconds, against 28.7, 28.7 and 35.6 with `crypto/hmac`. That is
13% of a figure that misses its target either way, and it was paid for with our own code under every tag that `complete` rests on. The remembered
digest tag and the paged table stayed.

Running the levee one region at a time, to keep its sensors in the cache, was dropped on paper. A sensor is touched about once a second, so a region
would have to run many seconds ahead of its neighbours to reuse anything, while a frame crosses a border in a millisecond.

## What limited it at that point

The profile is flat: sensors about 30%, the medium 15%, two control replicas 15%, storage 12%, the truth tap and checker 12%, garbage collection 5%.
At 10 subregions, where the network fits in the cache, a reading still took 115 µs on that machine.

On an idle machine, one core, `levee sim storm --for 2m` at `7ed70b2` ran at 5.5 times real time (three runs, 5.2 to 6.1). With `--set queries.rate=0` it ran at
7.1 times (6.4 to 7.1), against 2.5 for the baseline. An hour later the same kind of machine gave the baseline 1.4, and `4307b8f` 3.5 (2.5 with
queries), so most of that fall is the machine's. That is a miss. The large savings left would leave something out, such as the second replica,
the tap's own check of every tag, or real signatures, and each of those is part of what the simulation is for. Seeds run side by side instead.

## After the radios began to sleep

Sleeping radios, streams, danger rules and the new detector brought `GOMAXPROCS=1 levee sim storm --for 2m` to 1.4 or 1.5 times the CPU of `7cfea8b`.
The aim was to win that back, and to make the campaign and the weather study cheaper, with the same output byte for byte. Each step was compared with its
parent, mostly on ten scenarios and the reports of the campaign and the study. The first four together were compared on eight scenarios more.

The machine had 32 virtual cores, a load average of 40 to 160, and no performance counters. Two runs of one binary on different cores differed by a tenth.
Running both versions at once **on the same core** brought that to 1 or 2%, and I should have done so from the start: the first two rows were measured on different cores.
Figures are the change in CPU time, user and system. `weather` is the first 8 to 30 minutes of the study's runs.

| Change | `storm` | Campaign | Weather | Kept |
|---|---|---|---|---|
| Nodes share one MAC for each key, with its last tags; signatures made or checked in the process are remembered | −3% | −22% | −15% | `adaaafd` |
| More garbage on small heaps; links and sensors' pages found without maps; keys' starts in line in the memory disk; an event queue without branches | −12% | −17% | −8% | `804ea7c` |
| Small disk entries packed together; the detector's accounts in a slice | 0 | −2% | −1% | `5122dcc` |
| Huge pages for small networks too; receipt keys derived on use; no hash state kept beyond 16,384 keys; rows sorted as words; beacons parsed in place | −1% | −2% | −10% | `f5cd0ac` |
| The memory disk's scan reads 32 keys ahead | not measured | 0 | −1.5% in bad weather | yes |
| Reading ahead a station's memory when a frame for it begins, with the next row | +3% | not measured | −1% | no; never committed |
| A compact array of who sleeps, and each station's neighbours in the line worked out once a second | +3% | not measured | 0 | no; never committed |
| Profile-guided optimisation, again | +1% | −1% | +5% | no |
| **The first four together, against the same commit with them reverted** | **−18%** | **−34%** | **−22%** | |

For weather, the last row includes a seed in bad weather that runs the rival detectors too.

Wrong guesses:

- I expected 6 to 8% from reading ahead. The samples only moved to the lines that read ahead. I did not find out why the misses would not overlap; the
  machine's memory was shared with some thirty busy cores, and an idle one may differ.
- I expected more garbage to help the full network as it helps the campaign (`GOGC=400`: −14%). With `GOGC=200` it saved 3.7 s of user time and paid 1.8 s for fresh pages, so
  a large heap keeps Go's own pacing.
- I took huge pages to matter only from 50 subregions. They were a tenth of the user time at ten.

The earlier entry called real signatures and the tap's own checks savings that would leave something out. Remembering a result leaves nothing out: a changed byte or
another key misses the memory and is checked in full. A private key whose halves do not match would sign invalidly, so each key's first signature is really checked.

### What limits it now

Run alternately on that machine, `7cfea8b` took 20.0, 20.6 and 19.1 CPU-seconds, and `de49faa` 25.1, 26.9 and 25.4: 1.27 times as much, and 4.7 times real time. Both aims are missed.
About two thirds of the difference is the medium and its event queue, which take twice what they did with radios that were always on. The rest is mostly the ledger, control and storage.
No function of ours has over 2.5%; first touches of 1.1 GB of memory have 10%. In two hours of bad weather, answering and judging audits is a fifth of a run.
