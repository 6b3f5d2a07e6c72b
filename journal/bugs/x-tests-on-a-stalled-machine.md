# Tests of the API failed on a busy machine

**How it showed.** A model that ran the tests saw `TestEveryListOfACutOffReplicaSaysSo` and `TestAWithdrawnClearReopensTheAlarmAtTheWebhookAndHidesNoLaterOne` each fail once, at a load of about 120. Their output was not kept.

**Cause.** The tests' nodes run in virtual time, a millisecond for each turn of one goroutine, and their servers in real time. Neither failure is the product's.

| Test | How to make it fail | Why |
|---|---|---|
| The first | Stop the process for 2.5 s at random moments | A list waits 2.15 s for another server to confirm the clock, and is then rightly marked as from a process that may have slept |
| The second | Give the goroutine a turn every 10 ms | It needs 7 s of virtual time within a real minute |

**Fix.** The first asks again for a marked list that took over 2 s, of which the nodes had under a quarter. Every wait of these tests ends after a real minute as before, but not before the nodes have had 30 s.

**Cost.** None.

**Failed try.** Fourteen copies on one core made neither fail.

**Five more** could fail in the same way. A model that ran the tests on starved cores saw `TestAListHasWhatAReplicaBeyondACutHasJustConfirmed` do so. Just after its cut, the holders confirm a note to the twin that leads them, so the writer waits out their deadline of 2 s. With 48 copies on one core, that happened in 7, and took up to 5.2 s of real time, against the server's patience of 5 s.
A turn every 5 ms made it fail, and also `TestAnotherShardsDiskConfirmsNoChange`, `TestAKeptAnswerStaysAsItWasAtAnyProcess` and `TestMendingKeepsWhatIsLeftOfADamagedPiece`. `TestAnExportGoesByTheNetworksTime` failed beside a real network on three cores. Their worlds are now `paced`: a step is as long as the real time since the last. No limit or check has changed.
The other worlds are not, since a test may rely on little time passing between two requests.

**Six more** were found by a model that ran the tests on starved cores, with a copy of the harness that slept at random in the servers and between the nodes' messages, or gave the nodes a turn every 16 or 41 ms. None is the product's.

| Test | Why | Fix |
|---|---|---|
| `TestAListThatIsRelayedFromACutOffReplicaSaysSo` | The twin waits 150 ms of virtual time for a replica that is cut off, and its caller's patience is real | `paced` |
| `TestOnlyADiskThatHasARevisionConfirmsIt` | The nodes said that their disks were full only after the server's real 5 s | `paced` |
| `TestAReadingTooLateForTheWindowIsSentFromAnyShard`, `TestAReaderThatChangesReplicaAsAnOutageEndsGetsItsReadings` | They wait for the next readings, on a stream that ends after a real minute | A world is `paced` once a test follows or resumes a stream |
| `TestAnyReplicaSendsWhatCameLateInABreak` | Its late readings came more than once, as they may when the client or a shard's relay connects again | That too, and it counts each once |
| `TestALongLogComesWholeUnlessAPageIsAskedFor` | Nobody waits for its notes to be confirmed, so the other shard's twin rightly listed them as `pending` in the whole log, and no longer in the pages | It waits until none is pending |

The same search went on, and also stopped the test process for 0.7 s about once a second.

| Test | Why | Fix |
|---|---|---|
| The client's `TestAnAnswerThatNoLabelFollowsLapsesEvenAfterALapse` hung | After a stall the client checks its server's health, and that request took the one answer | Only a stream gets it |
| `TestAnActionThatMetAStallIsRefusedHoweverLongItsTokenIsChecked` | It ends the stall when the server reads its clock, and a new reading could have it do so before the request came | The world stands still until then |
| `TestAReplicaThatCannotReadTheActionsVouchesForNoKeptAnswers` | A process with no twin can take itself for stranded for 2 s after it gives a node up | It waits for a refusal that has no other reason |
| `TestAnActionThatOnlyReplicasHaveSaysSo` | A retired sensor reported again, so the repeat of its retirement rightly got 409 | The sensors fall silent, also in `TestARetirementThatIsSentAgainUndoesNoLaterEnrolment` |
| `TestAReadingTooLateForTheWindowIsSentFromAnyShard` | A reading at the edge of its first window of 3 s came as late, ahead of the one that it waits for | It looks only at older ones |
| `TestReadersWhoWaitForARoundLeaveItASeat` | The round can begin just before the reader gives up the only seat | It asks again |
| Two that add a token | Storage's word came after the server's real 5 s | A world that is not `paced` runs at a quarter of real time at least |
| `TestAnOutageThatBothReplicasOfAnotherShardSeeMarksNoStream` | After uneven steps of up to 100 ms, a sound process had doubts about its links in 8 worlds of 40, and in none with steps of up to 50 ms. `TestAHungNodeInALaggingShardCostsOnlyThatShardsParts` failed with a stranded process too, when it was `paced` for a try | A running world catches up in steps of 50 ms |

**Failed try.** Pacing every world got the suite through the stops, but gives more time between two requests, in which a sensor can report.

**Left.** With those stops and a load of over 100 on six cores, the note in `TestADateThatOnlyReplicasWithOneWrongSourceVouchForIsMarked` can take longer than the client's 15 s. Without stops it has not failed.
