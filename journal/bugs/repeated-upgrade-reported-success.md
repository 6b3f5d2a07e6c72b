# An upgrade that was given again reported success on a blind levee

**How it showed.** A release started, but its sensors reached no radio. `levee upgrade` exited with 3, and said to give it again. It then said "it is answering" and exited with 0, with none of 4 subregions up.
With `--leave-behind` and every control machine silent, it also said "it is answering". A model tester found both, on real processes.

**Cause.** The command waited only for what was up when it began.

**Fix.** It keeps what was at work in its directory until the upgrade has ended, as `levee hosts apply` does. Its last line names any subregion that is not up, and it fails if none is, since another copy of the directory has no such record.

**Found with it.** One Ctrl-C after the order left a release that could not start on half of the machines, so the command now sees the restart through. Two commands from two directories each held machines that the other wanted, for 70 s, and blamed the machines. A machine now refuses the second after 3 s.

**Tests.** `TestARepeatedUpgradeWaitsForWhatTheFirstHasBlinded`, `TestAnInterruptedUpgradeStillGoesBack`, `TestASecondUpgradeAtOnceIsRefused`.
