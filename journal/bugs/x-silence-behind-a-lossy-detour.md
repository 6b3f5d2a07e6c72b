# A silence behind a dead node did not say that the node was out

**How it showed.** In campaign seed 9802745 the last node of a thin levee was out for four minutes, and its detour lost two thirds of the reports. A silence alarm opened for the living sensors, and blamed the radio. The campaign found it, and `b567b781` does the same.

**Cause.** The alarm named the dead node only where the plan makes the detour crowded. The checker allows that wording behind a node that has been out for two slots, but looked for one fault that long. Here one followed another.

**Fix.** The alarm names the node whenever that is down, its sensors' reports are being lost, and none is known to have stopped. It opens just as before, since such a silence may be a breach. The checker takes an unbroken run of faults for one, and still wants a quarter of the readings to have found no witness.

**Cost.** None.

**Test.** `TestASilenceBehindALossyDetourSaysThatTheNodeIsOut`.
