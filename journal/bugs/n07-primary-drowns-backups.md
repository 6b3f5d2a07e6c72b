# N7: a primary made its honest backups seem down

**How it showed.** A primary kept 16 chains of 16 branches moving. Its backups' replies to probes no longer fitted a packet, queued, and were late.

**Cause.** A holding named up to 256 tips. And once most of its chains had moved, the reply was whole.

**Fix.** A holding names at most 16 tips. `Brief` keeps what has moved to one packet, by telling the longest logs by their digests alone. The control process first tries a digest against its own copy, and lists the tips only if that fails. Only the cheat's subregion waits for that.

**Cost.** A log has a digest from five tips on, not seventeen: 34 bytes more in each reply in which it has moved. The whole reply, once a minute, may still take several packets.

**Test.** `TestWhatHasMovedFitsAPacketAndHidesNothing`.

**An independent try** found that no test failed if a storage node stopped using `Brief`. `TestAReplyFitsAPacketThoughEveryChainHasMoved` now does.
