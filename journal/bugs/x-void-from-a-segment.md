# A void excuse came back once its report had expired

**How it showed.** A retired sensor was heard in another shard while its home shard was down, and the report was sealed meanwhile. After it had expired and the control disks were replaced, the sensor's silence was excused again, and the answer `complete`.
A model tester found it by reading, and a test then showed it.

**Cause.** The order that keeps an excuse void was filed only as a report was read from a log, or a digest was carried in. A segment only updated the sensor's track.

**Fix.** Once a heartbeat, the home shard files that order for every retirement that a track contradicts, however it came to.

**Cost.** A pass over the shard's orders each heartbeat.

**Test.** `TestAnExcuseThatOnlyASegmentContradictsStaysVoid`.
