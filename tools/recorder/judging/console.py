"""The rules for what the console shows."""

import re

from judging.record import STOPS, Record

MOVE = 3000  # "About 2 s", and a second for the browser.
RENEWAL = 4000  # The signals are renewed every 2 s, by a request that may itself wait.


def console(rec: Record) -> None:
    controls = {e["c"] for e in rec.of("get")}

    def out(c: int, since: float, until: float, kinds: tuple[str, ...]) -> bool:
        return any(f.what in kinds and f.began < since and until < f.ending for f in rec.faults.get("control %d" % c, ()))

    for e in rec.of("console"):
        rec.counts["looks at the console"] += 1
        shown, sent, got = e["shown"], e["s"], e["r"]
        here = lambda: "at %s: %s" % (rec.clock(sent), shown)
        rec.must("P100", "the console never says safe", not re.search(r"\b(safe|all clear)\b", " ".join(shown.values()), re.IGNORECASE), here)
        if all(out(c, sent - MOVE - 1500, got, STOPS + ("pause",)) for c in controls):  # It gives the others 1.5 s too.
            rec.must("P100", "Unknown when no process is left", all("Unknown" in shown[k] for k in ("danger", "trust", "freshness")), here)
        if any(not rec.touched("control %d" % c, sent - 20000, got) for c in controls):
            used = int(m[1]) if (m := re.search(r"from control (\d+)", shown["link"])) else 0
            # A cut or a wrong clock must first be noticed by the process itself.
            unfit = out(used, sent - MOVE, got, STOPS + ("pause",)) or out(used, sent - 2 * MOVE, got, ("cut", "skew-clock"))
            rec.must("P100", "the console leaves an unfit process", not unfit, here)
        if (whole := re.match(r"(\d+) of (\d+) subregions are complete", shown["trust"])) and not rec.any_touched("control", sent - 10000, got):
            down = sum(bool(rec.surely_out(n, sent - RENEWAL, got)) for n in range(rec.first_subregions))
            rec.must("P100", "the console calls no subregion complete whose node is out", int(whole[1]) <= int(whole[2]) - down, here)
        if sent > rec.settled:
            rec.must("P100", "the console returns after the repair", "Live" in shown["link"] and whole, here)
