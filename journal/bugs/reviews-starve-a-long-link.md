# The round of reviews starved a long link of all other work

**How it showed.** In campaign seed 65001139, over 600 ms links with `seal_after: 1m`, empty control processes fetched no segment from the busiest storage nodes, whose links were nine tenths idle. Status rightly showed copies missing, for good. The campaign gave up waiting and replaced further disks, and a reading was then left on one of its three holders.

**Cause.** A link has room for 16 requests about segments. Listing, fetching and refilling began only while fewer than 8 were out, and the round of reviews went first and counted among them. At up to 20 reviews a second, a round trip of 400 ms keeps 8 out for ever. The default `seal_after` reviews one copy in 8 s, and was not affected.

**Fix.** Other work goes first, and reviews do not count against its half of the room. They get what is left.

**Test.** `TestTheRoundOfReviewsOnALongLinkStarvesNoOtherWork`.
