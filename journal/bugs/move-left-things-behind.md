# A move left the webhook's URL behind, and revived dead sensors

**Found** by a model that read the code.

**How it showed.** A machine that had lost its control process kept the URL, in its scenario and in `webhook.json`. And sensors that `levee fault` had killed measured again once their process had moved. A restart did not revive them.

**Cause.** A share's scenario was replaced only with new keys, and nothing removed the other file. A move took the sensors' flash, and not their list of faults.

**Fix.** Both files lose the URL with the machine's last control process. The list moves with the flash.

**Cost.** A machine whose own command line has the URL keeps its record, or that flag would later pass for a new order. So does an upgrade's copy, until it is discarded. A silent machine's list of faults is lost with its flash.

**Tests.** `TestAMachineThatLosesItsControlProcessForgetsTheWebhook` and `TestADeadSensorStaysDeadWhenItsProcessMoves`.
