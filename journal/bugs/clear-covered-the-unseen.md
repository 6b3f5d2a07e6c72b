# A clear closed what nobody had seen

**Found** by a model that tested alarms. A warning was acknowledged, and became an `action` elsewhere. `levee alarms clear` closed it and printed no word of that.

**Cause.** Only `ack` without `--json` printed the alarm and sent `shown`. The console had no Clear button for a danger or a silence.

**The fix.** The Go client lists the alarm and sends `shown`, so a repeat at another replica covers no more. Every form of the command prints it. A request without `shown` gets the alarm in its reply. Such a clear, and the command's, is refused if the alarm has asked again since it was acknowledged. The console has the button.

**The cost** is one more request for each action, and an `ack` before such a clear. An `ack` without `shown` still covers the alarm as it is, since nothing says what its sender saw.

**Tests.** `TestARequestWithoutShownClearsNothingNewAndSaysWhatItAcknowledged`, and `TestEveryAnswerToAnAlarmPrintsItAndCoversNoMore`.
