# N15: flapping vitals filled the office log

**How it showed.** A captured node said in turns that a store was damaged and was not. That made a permanent record each second, and every second one was an event for the webhook.

**Cause.** An alarm's hold counted from when the episode opened, so a second cause in an open one could come and go freely. Each event's notice also replayed the episode from its start.

**Fix.** A disk trouble that has ended within the last day stands for at least 15 s, and twice as long each further time, up to an hour. That goes by the log, so restarts and replicas do not reset it. A raise is never held back.
A story is replayed once. Each notice still reads its alarm's events so far, but a node now adds about two an hour for each cause.

**Cost.** After many relapses, a `disk` alarm can outlast its trouble by an hour.

**Test.** `TestVitalsThatFlapGetFewRecordsAndTheirAlarmStillEnds`.

**An independent try** read the notices, and did not attack the hold.
