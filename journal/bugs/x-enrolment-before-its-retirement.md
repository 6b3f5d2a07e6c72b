# A retirement overrode the enrolment that came after it

**How it showed.** The replicas' link was down, and one clock was 0.9 s fast. A dead sensor was retired at that replica, and after the reply enrolled at the other. It stayed retired, and its silence was `complete`. A model tester of the core found it, on real processes.

**Cause.** An order is dated after those that its replica has read. Nothing made that read storage first, so it learnt of the retirement only at its next heartbeat.

**Fix.** Before an order, a replica reads the holders of the sensor's home afresh. That cannot show a retirement which two of three replicas confirmed away from storage. Such a one is now confirmed only after 4 s, by when every clock that is in step has passed its date.

**Cost.** With replicas, a retirement or enrolment takes one more round trip. With three or more, a retirement takes 4 s while a replica and all the home's holders are out.

**Tests.** `TestAnEnrolmentEndsARetirementThatItsReplicaHadYetToRead` and `TestAnEnrolmentEndsARetirementThatItsReplicaCannotRead`.
Two tests about doubted lists confirm a retirement in that second state, and now give it 4.5 s instead of 2.
