"""Alters the segments in a stopped store, as an intruder or a bad disk would."""

import os
import re
import struct

# A write of a segment: the key's length, its table, subregion, period and hash, and the value up to the byte that is altered.
SEGMENT = re.compile(rb"\x01\x27S\x00.\x00{2}.{34}.{40}", re.DOTALL)


def crc_of_byte(i: int) -> int:
    for _ in range(8):
        i = (i >> 1) ^ (0x82F63B78 if i & 1 else 0)
    return i


CRC_TABLE = [crc_of_byte(i) for i in range(256)]


def crc32c(data: bytearray) -> int:
    crc = 0xFFFFFFFF
    for byte in data:
        crc = CRC_TABLE[(crc ^ byte) & 255] ^ (crc >> 8)
    return crc ^ 0xFFFFFFFF


def alter_segments(store: str) -> int:
    """Flips a bit in each segment in a stopped store's write-ahead log, and mends the log's checksums."""
    altered = 0
    for name in sorted(n for n in os.listdir(store) if n.endswith(".log"))[-1:]:  # Older ones have been written to tables.
        with open(os.path.join(store, name), "r+b") as f:
            log, at = bytearray(f.read()), 0
            while at + 11 <= len(log):
                if 32768 - at % 32768 < 11:
                    at += 32768 - at % 32768
                    continue
                size, kind = struct.unpack_from("<HB", log, at + 4)
                if kind == 0:
                    at += 32768 - at % 32768
                    continue
                start = at + (7 if kind < 5 else 11 if kind < 9 else 19)
                if write := SEGMENT.search(log, start, start + size):
                    log[write.end() - 1] ^= 4
                    crc = crc32c(log[at + 6 : start + size])
                    struct.pack_into("<I", log, at, (((crc >> 15) | (crc << 17)) + 0xA282EAD8) & 0xFFFFFFFF)
                    altered += 1
                at = start + size
            f.seek(0)
            f.write(log)
    return altered
