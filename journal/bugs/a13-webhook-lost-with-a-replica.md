# A13: a replaced control machine had no webhook

**How it showed.** A control machine was replaced by the runbook, and a backup took its store. The restored network posted a flood to nobody.

**Cause.** The URL of `levee up --webhook` was only in the files of the machine that was given it.

**Fix.** A control process puts the URL in a revision, encrypted as a setting's is. Every replica posts to the last that stands, without a restart. Each start with the flag is one *order*, with a random name,
and is carried out once, so a machine's old file cannot undo a later order elsewhere. A URL that is only found in a scenario or a store counts only while no order does. A URL that was set as a setting still comes first.
A network that has its URL in files alone shares it at its first start.

**Cost.** A new kind of revision, and a file `webhook-order.json`. Replicas can no longer post to different URLs. A captured control process can redirect the webhook, unless that is a setting; it could already apply rules that no flood meets.

**Test.** `TestAWebhookThatOneProcessIsGivenIsTheNetworks`.

**An independent try** found that a new URL was told nothing of the alarms that were open, since the old one had taken their events. Each word now has a checksum of its URL, and an open alarm is told to a new one as `opened`.
A receiver that only changes its address gets those a second time. `TestANewReceiverHearsOnceOfEachAlarmThatIsOpen` shows it.
