# An empty control process listed half of the operator log

**How it showed.** In campaign seed 61700111, both control disks were wiped after an outage of two hours, on links of 256 kbit/s. One process then said that it had caught up, with 860 of 1,650 actions. It had them all two minutes later, and its lists named the subregions in `unreachable` until then.

**Cause.** A starting process stops waiting for records after 12 s without one. That is enough for one reply on a link of its own. Here each page of records shared the link with fetches of readings by two processes, and took up to 18 s.

**Fix.** Office logs go first in the queue of long fetches. That alone passed once, and failed after an unrelated change. So a process that began empty, and has been getting records, also waits a minute for the next. A node that lies about its records can cost such a process that minute once.

**The seed's other two failures** were the campaign's. It gave a wiped storage node six minutes to refill, and then wiped the next. That node's link was full throughout, and needed seven. After a long outage the campaign now adds the time that the outage's own batches take at the link's rate.

**Tests.** `TestOfficeLogsAreFetchedBeforeOldReadings` and `TestAnEmptyProcessWaitsForRecordsThatShareTheirLink`.
