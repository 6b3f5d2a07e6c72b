# T7: a hole in a replayed file failed the check

**How it showed.** A model tester of logger files replayed one with a hole. The sensors had nothing to report, and a silence alarm rightly opened. `levee sim` and `levee check` called that a broken promise.

**Cause.** The truth did not say that those sensors had stopped measuring.

**Fix.** It now records the fault `unmeasured` when a sensor's probe first gives no value, and a repair at its next value.

**Cost.** Truth logs of such replays have those two more events a sensor.

**Test.** `TestAHoleInALoggerFileAlarmsAndBreaksNoPromise`.
