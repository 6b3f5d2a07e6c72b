# `levee_ready` was 1 while `/readyz` failed

**Found by** a model that tested clients and alarms.

**How it showed.** A replica was cut off, and the metric that the manual says to alert on did not change. The dashboard summed it and was green from 2, even with a whole shard dead.

**Cause.** The metric had a test of its own, which knew only of catching up and of a wrong clock.

**Fix.** It uses that of `/readyz`. The dashboard's panel is red while any process is not ready, or has a `control-down` alarm. That panel has not been viewed in Grafana.

**Cost.** None.

**Test.** `TestTheReadyMetricFollowsReadyz`.
