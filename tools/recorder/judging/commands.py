"""The rules for commands, proofs, files, and what a drill has looked at itself."""

import re

from common import INF
from judging.record import STOPS, Record

DAY = 86400000
UNWATCHED = re.compile(r"(?:could see|control process watched) (.*?) from (?:\d+ \w+ )?(\d\d:\d\d:\d\d) to (?:\d+ \w+ )?(\d\d:\d\d:\d\d)")


def commands(rec: Record) -> None:
    for e in rec.of("proof"):
        rec.counts["proofs"] += 1
        for key, (status, said) in e["verdicts"].items():
            rec.must("P72", "a proof verifies with " + key, status == 0, "%s: %s" % (rec.at(e), said.strip()))
        rec.must("P73", "an edited proof fails", e["edited"][0] == 1, rec.at(e))
    for e in rec.of("whole"):
        # A captured node can always keep its own subregion unavailable.
        rec.must(
            "P31",
            "every node is up with three copies again",
            all(any(": %s is" % who in text for who in rec.truth.captured) for text in e["lacking"]),
            "from %s to %s: %s" % (rec.clock(e["s"]), rec.clock(e["r"]), e["lacking"][:3]),
        )
    for e in rec.of("command"):
        rec.must(
            "P75" if e["line"].startswith(("grow", "settings")) else "drill",
            "a command succeeds",
            e["status"] in (0, -9) or e.get("may_refuse") and e["said"].strip() and "goroutine " not in e["said"],
            "at %s, %s: %s" % (rec.clock(e["s"]), e["line"], e["said"].strip()),
        )
    for e in rec.of("expect"):
        rec.must(e["promise"], e["rule"], e["holds"], "at %s: %s" % (rec.clock(e["s"]), e["text"]))
    for e in rec.of("query-command"):
        rec.must(
            "P22",
            "the exit status is the label's",
            e["status"] == {"complete": 0, "gaps-explained": 3, "suspect": 4, "unavailable": 5}.get(e["label"], 1),
            str(e),
        )
    for e in rec.of("files"):
        rec.must("P67", "files are their owner's alone", not e["open"], str(e["open"][:5]))
    for e in rec.of("report"):
        rec.must("P87", "the report runs no operator's text", e.get("status") == 200 and "<script" not in e["body"], rec.at(e))
    for e in rec.of("recorder-error"):
        rec.must("drill", "the recorder ran", False, e["error"])
    rec.must("drill", "the drill ended", rec.settled < INF)
    if rec.settled < INF:  # A writer of the truth stops at its first failure, as on a full disk, and every rule about stored readings then holds idly.
        rec.must("drill", "the truth has acknowledgements to the end", max(rec.truth.acked.values(), default=0) > rec.settled)


def report(rec: Record) -> None:
    """The report names the middle of each time of 10 s or more in which a shard had no replica and no standby. It gives times of day, to the second."""
    of_day = lambda text: sum(int(part) * size for part, size in zip(text.split(":"), (3600000, 60000, 1000)))
    for e in rec.of("report") if not rec.changes else ():
        named = [(re.findall(r"\d+", place)[:1], of_day(a), of_day(b)) for place, a, b in UNWATCHED.findall(e.get("body", ""))]
        for n in range(0, rec.first_subregions, rec.shard_size):
            for began, ended in rec.outages([*rec.replicas(n), *filter(None, [rec.standby(n)])], (*STOPS, "pause")):
                if began + 10000 <= ended < e["s"]:
                    holds = any(first == [str(n)] and ((began + ended) / 2 - a) % DAY <= (b - a) % DAY for first, a, b in named)
                    rec.must("P128", "the report names a time with no replica", holds, "subregion %d, %s to %s" % (n, rec.clock(began), rec.clock(ended)))
