# Enrolled spares stayed off after a restart in an outage

**Found** by a model that read the code.

**Seen.** A spare that an operator had enrolled was back on the shelf when its process started, until the radio process told it of the enrolment. If that had restarted too, the spare took no readings until a control process was back.

**Cause.** Only the control processes kept the enrolment on disk.

**Fix.** A spare's flash has a page that says that it is in the field. It moves with the flash. Release 0.5.0 erases it as an empty page, and waits to be told as before.

**Cost.** One page of each enrolled spare's flash.

**Test.** `TestAnEnrolledSpareStaysOnWhenItsProcessRestarts`.
