# Background: the published work

Levee descends from work on verifiable range queries in two-tier sensor networks: weak sensors hand their data to a
storage node, which answers the owner's queries and may have been captured. We found no publication that combines moving
sensors, neighbour digests, challenges and natural loss, and no public code for the schemes below.

**Only abstracts or opening pages of these papers were available to us.** What is credited to a source is in that text.
The rest of this page is our own description and arithmetic, not a published result.

## Where the idea comes from

| Work | Idea |
|---|---|
| Sheng and Li, as summarised in [2] | Values fall into buckets. A sensor sends its non-empty buckets encrypted and a code for each empty one, so the owner can check an answer bucket by bucket. The cost grows with the number of empty buckets. |
| Shi, Zhang and Zhang [1] | The *spatiotemporal crosscheck*. The owner checks the spatial and temporal relations among the returned data, and so learns with very high probability whether an answer is authentic and complete. A bitmap index replaces the codes, which saves sensors' traffic and adds to the storage node's [2]. |
| VP2RQ [3] | Keeps the codes for empty buckets, and fuses them on the way to storage to cut traffic. |
| Yu, Lu and Kuo [4] | Captured *sensors* matter too: they can collude with storage, or falsely incriminate it. |
| VTMSN [5], EVTopk [6] | Top-k queries with moving sensors: a record is bound to the place where it was sensed. |

## The neighbour-digest scheme

A sensor sends its reading towards storage along one path, and a small digest of it to several neighbours. Each neighbour
carries the digest to storage with its own data. Whoever drops the reading must now drop all of those reports too, and each
of them has witnesses of its own. The verifier compares an answer with the digests that it finds, and challenges
storage about readings that were witnessed and not returned.

If each of *k* witness records arrives independently with probability *p*, a dropped reading goes unnoticed with
probability (1 − *p*)<sup>*k*</sup>: 4 in 10⁸ for eight witnesses at 12% loss. Records that share a relay are not
independent, and near storage many do.

## The bitmap variant

"Bitmap" means two things here.

| Bitmap | One bit for each | What it saves |
|---|---|---|
| Bucket bitmap [2] | Value bucket | One short index says in which buckets a sensor has data, in place of a code for each empty bucket. A set bit in the queried range, with no data returned, shows an omission. |
| Presence bitmap | Neighbour | A carrier marks whom it heard in place of listing their ids, and can combine their tags into one. |

A Levee sensor takes one reading a period, so its bucket bitmap has one bit set and shrinks to that bucket's number, the
*band*. Presence bitmaps have catches: movement changes the table that the bits refer to, one bad tag spoils a combined
one, and a bitmap that relays merge on the way is no longer authentic. [The protocol](../docs/protocol.md) gives Levee's encodings.

## What the scheme assumes, and what Levee does instead

| Assumption | Where it fails | Levee |
|---|---|---|
| Detection with high probability is enough | The evidence rides in the returned data, so an empty answer has no witnesses, and it is the answer that says "all is well". | The roster says that each sensor owes one reading a period. `complete` needs every such slot accounted for. |
| A witnessed reading that is missing was withheld | At 5 to 15% loss, honest gaps never stop. | A gap has one of three causes. `withheld` needs the storage node's own signatures both for the reading and against it. |
| Any missing reading spoils an answer | The example query spans 32,000 slots. With one in 10,000 missing, 4% of such answers have them all. | The band rules most missing readings out of range. An alarming one is shown by its band although it never arrived. |
| Witnesses are honest | One captured sensor can invent digests and frame a storage node. | The origin's tag covers the digest, and the carrier's tag binds it to its report. |
| Sensors stay in one cell | They cross borders within minutes. | The subregion is under the sensor's tag, and silence is charged to everywhere that the sensor can have reached. |
| Each answer is verified by itself | Hundreds of queries about one outage become hundreds of challenges. | The control center audits each log once, into a ledger. Challenges follow gaps, not queries. |
| Storage does not crash | A node that has lost its disk looks like one that hides data. | A reading is on two disks before its receipt, statements name the node's incarnation, and a node that is down is `unavailable`. |
| Values must be hidden from storage | The danger here is a hidden reading, not a leaked one. | Attackers are assumed to know every value. Levee gives no confidentiality against a captured node. |

## Telling a dropper from bad weather

Watchdog [7] overhears whether the next hop forwards. CAD [8] compares each hop's loss with an estimate of the channel's.
Shu and Krunz [9] point out that tests of the loss rate fail when the malicious rate is near the channel's. That is
Levee's case, 2% inside 12%, so it relies first on making a drop useless: alarming readings and their digests take several paths.

A detector that watches 40,000 sensors for ever also needs a bound on false alarms that survives being checked
continually. E-detectors [10] give one without assuming independent observations. Fault localisation [11] can narrow
a fault to a link and no further, which is why an alarm about dropping names a few suspects and calls none of them proven.

## Sources

| | Source | Read |
|---|---|---|
| 1 | Shi, Zhang and Zhang, "A Spatiotemporal Approach for Secure Range Queries in Tiered Sensor Networks", IEEE Transactions on Wireless Communications 10(1), 2011. [Listing](https://www.scholarmate.com/S/nVVWPI) | Abstract |
| 2 | A later paper's related-work section, on Sheng and Li's scheme and on [1]. [Third-party copy](https://download.csdn.net/download/weixin_38732425/15407300) | That excerpt; not Sheng and Li's paper |
| 3 | VP2RQ, doi:10.1177/1550147716675627. [Copy](https://sage.cnpereading.com/doi/10.1177/1550147716675627) | Abstract and opening |
| 4 | Yu, Lu and Kuo, [arXiv:0911.4238](https://ar5iv.labs.arxiv.org/html/0911.4238) | Abstract or opening |
| 5 | VTMSN, doi:10.1155/2015/437678. [Copy](https://sage.cnpereading.com/doi/10.1155/2015/437678) | Abstract or opening |
| 6 | EVTopk, 2016. [Publisher](https://www.hindawi.com/journals/misy/2016/1685054/) | Abstract or opening |
| 7 | Watchdog, 2000. [Listing](https://www.mendeley.com/catalogue/e5fc156e-4e3a-3b6d-8be6-7f1faf3298ef/) | Abstract |
| 8 | CAD, 2010. [Third-party copy](https://www.scribd.com/document/61801249/YCheng-TWC10) | Abstract |
| 9 | Shu and Krunz, IEEE Transactions on Mobile Computing, 2015. [Third-party copy](https://vdocument.in/ieee-transactions-on-mobile-computing-and-truthful-detection-of-packet-dropping.html) | Abstract or opening |
| 10 | "E-detectors: a nonparametric framework for online changepoint detection". [Listing](https://deepai.org/publication/e-detectors-a-nonparametric-framework-for-online-changepoint-detection) | Abstract |
| 11 | Barak, Goldberg and Xiao, on fault localisation. [Listing](http://hinet.lindayi.me/paper.php?id=1412528) | Abstract |
