# N16: a rebooted sensor took a replaced key, and a node could aim its packets at a stranger

**How it showed.** Both were found by reading. With the old key of a rekeyed primary, and a backup captured later, a thief could give a rebooted sensor receipts for readings that nobody had stored.
And a captured node that forged its source address had the control process send a whole window of packets there.

**Cause.** A sensor kept what it had learnt of rekeys only in memory. A session followed its newest datagram with no check.

**Fix.** A sensor keeps each node's generation with its keys, where it outlasts a reboot. The control process puts a random token in what it sends to a new address, and the node echoes it.
Until then, at most three bytes go there for each that has come, and 16 KiB more once in 10 s.

**Cost.** A sensor needs a byte of lasting memory for each node that may acknowledge it. The datagrams' format has changed. A change of address costs 8 B more in each datagram for a round trip, and an echo for each. Packets beyond the allowance are sent again.

**Tests.** `TestARebootedSensorStillRefusesAReplacedKey`, `TestLittleGoesToANewAddressUntilTheNodeHasShownThatItIsThere`, `TestMovingAgainAndAgainEarnsNoMore`.

A restart of the sensors' process also forgot the rekeys, until [they went into flash](sensors-forgot-rekeys.md).

**A thief who answered first** kept a sensor from ever learning of the rekey, since the true receipt then found nothing to settle. A thief stores nothing, so it can always be first.
A sensor now also checks a late receipt for the last report that it settled. That costs it one more check for each repeated receipt. `TestASensorLearnsOfARekeyThoughTheThiefAlwaysAnswersFirst`.

**What is left.** A sensor takes the old key until it has had one receipt under the new: `TestKnownIssueASensorTakesAReplacedKeyUntilItHasSeenTheNewOne`. It takes the keys of two nodes.
One that hears only the thief hears just what it would with no rekey, so nothing can tell it. A signed notice could reach the others while the node is away, and was not built.
Sensors never go back to an earlier key, so after a restore from before the rekey, such a notice would have them refuse an honest node.
