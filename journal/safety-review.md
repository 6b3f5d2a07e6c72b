# A second reading for safety

A model that had written none of the code read the archive, storage, ledger, control, alarm, report, key, link, server and client
packages against the promises. By then the campaign had passed thousands of seeds. Each suspicion was first written as a test, and
every test below failed before its fix, but for the one marked.

## Found and fixed

| What went wrong | Cause | Fix | Test |
|---|---|---|---|
| One captured backup got an honest primary **proven** a cheat | `Batch` had `UnmarshalBinary`, which the CBOR decoder calls only for a byte string. Given an array it filled the fields, and `Genuine` checked only the signed bytes, which could be any old batch's. Office logs use the same type | `UnmarshalCBOR`, which sees every form, on `Batch` and `Rows` | `TestBorrowedSignatureFramesNobody` |
| **`complete` with no rows** for an expired window, after a restart with a corrected clock or a longer retention | Expiry deletes pages but keeps tracks, and the floor was only in memory. Only the clock said what had expired | The floor is stored and the ledger itself refuses older windows. So does the signed horizon | `TestExpiredWindowStaysUnavailable` |
| One control clock stepped ahead **deleted every copy** | It signed horizons by its own clock | Expiry also waits for the newest period that a sensor has vouched for | `TestClockSteppedAheadExpiresNothing` |
| **`complete` without a reading on a backup's disk**, given a captured primary and a sensor with two versions | The primary filled the limit of chains, or of forks. The honest backup's claim could then not be fetched, and was ignored as a lie | At a limit, any holder that cannot be matched makes the part `unavailable` | `TestLogThatCannotBeReadWholeIsUnavailable`, `TestBranchThatCannotBeReadWholeIsUnavailable` |
| A captured primary had **a stored reading expired** seconds after it was stored | A batch with no recent reading expired at once. The primary showed the control center an empty one just before a step, and a backup the real one under the same number | A batch is held for 10 s before it may expire | `TestPrimaryCannotExpireWhatABackupHasJustStored` |
| A retired sensor that was alive stayed retired, and answers `complete` | A report that only carries witness records leaves no mark in the ledger | One dated after the order is recorded as an enrolment | `TestCarryingWitnessRecordsBringsARetiredSensorBack` |
| After a clock step backwards, deadlines, probes and audits stood still for as long | The node's time is the maximum seen | The host's clock runs at half speed until the wall clock catches up | `TestControlsClockKeepsRunningAfterAStepBack` (found by reading; it tests the new clock alone) |
| A caller with no token held a connection for ever | `net/http` drains an ignored body, and `ReadHeaderTimeout` does not cover that | `ReadTimeout` | `TestBodyThatNeverComesDoesNotHoldTheConnection` |

The campaign could have found none of them. Its attackers send only well-formed messages and stay far below the limits, and
only storage clocks go wrong in it. The fuzz test sends any bytes, but would have had to guess a signature.

For the step backwards, stopping the process was the simpler fix. It was dropped because `levee up` restarts nothing, and replicas on
one machine would stop together.

## Left open

These were found by reading and not reproduced. None makes an answer wrong about the data, and [the promises](../docs/promises.md) list the first three.

- A captured node can make an honest neighbour `unavailable`. Spoofed strays are adopted at 256 a second, so in 20 minutes it can date
  more rows at one moment than a statement holds. It can also keep 256 syncs pending with repeated pushes.
- Chains and forks are never forgotten, so a cheat can use up a log's room for good.
- The client repeats an action at the next replica. A stalled first replica may still carry it out later, after a contrary one.
- A withheld gap has `witnesses: 0`. Keeping witnesses for every delivered reading would multiply the ledger's size, and the signed
  batch is the better evidence. The API's page now says so.
- The manifest was renamed before it was synced, so a power cut in that instant of `levee init` could leave a directory that must be made again. It is now synced first.

## Checked and sound

| Area | What was checked |
|---|---|
| Freshness | A part rests on a probe numbered after the query, also when a node goes down, comes back or restarts with probes in flight |
| Receipts | Both syncs come first, also for a repeated push. A backup keeps no fork, so it signs for nothing that its position hides |
| Framing | A node signs only within its position and horizon. Go's Ed25519 is not malleable, so a backup cannot make a fork of a genuine batch |
| Ledger | Skims are withdrawn before a page changes. Aggregates cannot name a sensor twice. A checkpoint is never ahead of the archives |
| Fan-out | A missing or short share is `unavailable`. A cut-off stream lacks its closing chunk. All shards use one window and watermark |
| The lock | Control's sends go through a queue. Checkpoints, the judging of statements and served fetches do run under the lock |
| Races | These packages' tests pass with `-race` |
| Pebble | `LogData` with `Sync` goes through the same log as earlier writes, and a log is synced before the next is opened. `Open` flushes what it replays and syncs parent directories. `Get` copies before it closes. Every error stops the process |
| TLS | Both ends verify against the cluster's CA, the dialler by the peer's name. The API's certificate names no process |
| `net/http` | Write deadlines are reset between requests. `ReadTimeout` is cleared once the body is read, so it cancels no long query |
| CBOR | Depth and lengths are bounded, and byte strings are copied out of the reused frame. A 4 MiB frame of nulls can still take some 200 MB for a moment |
| Key files | The file system is synced before the manifest that says they exist |

## Tests and checks that were changed after they failed

| Change | Verdict |
|---|---|
| The control bench's sensors resend | As strict. They stop at the first receipt, so no loss of an acknowledged reading is masked, and the readings under test are sent once |
| A cut-off control process's alarm closes, where it used to vanish | As strict. The old test demanded what "records are kept" forbids. The new one fixes the whole list on both replicas |
| A dead sensor that came back elsewhere is excused | **Too loose**: it excused the whole silence. Now only slots by which it may have had to leave at top speed. `levee check` does not know the speed and keeps the wide rule |
| Every captured storage node is wiped | **Too loose**: only a fork needs it. In odd seeds, eight kinds of attacker now recover unwiped |
| Records need spread only while they can | As the documents say. Confirmed actions have a rule of their own without this exception |
| In sharded runs any control restart excuses forgetting | Wider than needed, but only until the 15 s rule applies |
| 95% of honest sensors' slots, not 90% of all | Stricter for the sensors that the promises cover |
| A proof counts as the primary's copy | Sound: the proof holds the signed batch |
| Rows get 5 s to reach their primary | Sound: no time is promised |
| A receipt from a primary that hid the reading is no delivery | It feeds only the figure for needless gaps |
| `TestHonestProofsVerify` skips windows that the server refuses to prove | As the documents say. Without the skip, 7 of 100 seeds failed: 19 proofs of windows past a 3-minute retention, and 3 that were **a bug**, below. Nothing tested how much is refused; `TestOnlyWindowsNearExpiryAreUnprovable` does now |
| A primary with two histories may lack a reading that both backups hold | **Too loose**: one fork excused every reading of the log, also those of later starts. Now the reading must be in the forked chain, and the primary wiped or captured. Seed 1433 needs the exception for 4 readings, and passes |
| The plant "signs from a short log" removes both guards | Sound as a plant, but it **hid a hole**: no test in `internal/control` missed storage's guard. `TestNodeSignsNothingFromAShortLog` does now. `TestNodeCatchesUpBeforeItAnswers` fails without the other |
| Three relay attackers get 500 m subregions in `TestAttack` | As strict. At 200 m two fail only because they never strike, and the third passes. No assertion changed |
| `TestFault/sensors-retired` gave way to a test that kills the sensors first | The system was right. Sensor 62 measured 0.46 s before the order and its report was logged after it, which is a sign of life. Its silence was then a gap and an alarm. The promises now say so, and `TestAReadingOnItsWayUndoesOnlyItsOwnSensorsRetirement` restores the case |
| The two tightenings above | Sound. The ledger can drop a slot only within the crossing time that the checker allows. Leaving a wipe out draws the same random numbers, so even seeds are unchanged |
| Radio bursts of 300 ms, not 3 s, in `TestNoFrameIsRepeatedOrLeftHangingUnderLoad` | As strict: the loss rate and assertions are the same. It passed three of three runs at 3 s, taking 16 s where it now takes 3 s |
| A query that asks a starved backup counts as asking the starved node | No promise is touched, and the design has queries ask both backups. It does flatter a figure: p99 elsewhere went from 94 to 56 ms, and both miss 25 ms |
| Stretches that share a load count each query once | Sound: only totals change, and every rule still sees every answer |

With the first two loose rules tightened, seeds 1 to 150 passed: 152,850 answers.

## An honest proof that did not verify

`TestHonestProofsVerify` runs two seeds by default. At 100, seed 77 gave three proofs whose evidence did not lead to their answer.
A proof took only batches numbered up to the head of the control center's chain. A cheat's rival branch can be longer than that, and
the ledger had read it. The answers were right, and the verifier refused the proofs. A proof now also takes the rival batches
that were held when its answer was made. `TestProofCarriesARivalBranchThatIsTheLongerOne` fails without that.
With the fix, 200 seeds pass (`go test ./internal/sim -run HonestProofs -proof-seeds 200`).
