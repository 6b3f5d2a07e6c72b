# An outage just after all replicas had started or woken raised no alarm

**Found by** a model that checked its record of requests. 0.5.0 has it too.

**How it showed.** Both replicas were restarted. Once they were ready, a storage node was dead for 11 s, and no `node-down` opened. If it stayed dead, the alarm took 15 s, not 6.

**Cause.** A process raised nothing for its first 15 s, since a node may only be slow to call. That also covered nodes which had called.

**Fix.** A node that has answered a probe sent since the process caught up, woke or was cut off is judged at once. Other nodes, impairments and a new network keep their 15 s.

**Cost.** A node that is restarted just after the control processes, and takes over 5 s, now alarms, as at any other time.

**Test.** `TestANodeThatIsLostJustAfterAStartOrPauseAlarmsInTime`.
