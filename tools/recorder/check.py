#!/usr/bin/env python3
"""Holds a record against promises.md, and writes every breach into its verdict.json.

The status is 1 if the rules that are broken are not just those that the drill expects, and 2 if the rules fail to notice a doctored record.
"""

import argparse
import json
import os
import sys

from judging import (
    actions,
    alarms,
    commands,
    console,
    danger,
    decisions,
    doctor,
    exports,
    instruments,
    isolation,
    latest,
    peaks,
    queries,
    readiness,
    recovery,
    resuming,
    streams,
    watches,
    webhook,
)
from judging.record import Record, load
from judging.verdict import sort_out

# Later rules use what earlier ones have noted in the record.
RULES = [
    queries.answers,
    queries.availability,
    latest.latest,
    peaks.peaks,
    instruments.instruments,
    exports.exports,
    isolation.failures,
    isolation.poor_sites,
    isolation.doubts,
    isolation.marks_end,
    isolation.blame,
    recovery.readings,
    recovery.kept_back,
    recovery.records,
    recovery.receipts,
    streams.streams,
    streams.pace,
    streams.fresh,
    resuming.resuming,
    watches.watches,
    console.console,
    actions.actions,
    actions.partial_lists,
    actions.tokens,
    decisions.kept,
    danger.danger,
    danger.carried,
    alarms.kept,
    alarms.ids,
    alarms.real,
    alarms.processes,
    alarms.caused,
    alarms.windows,
    alarms.recent,
    alarms.acknowledgements,
    alarms.cells,
    readiness.readiness,
    readiness.degraded,
    readiness.changes,
    readiness.overload,
    readiness.slow_links,
    webhook.webhook,
    webhook.endings,
    webhook.lists,
    webhook.restated,
    webhook.retold,
    commands.commands,
    commands.report,
]


def main() -> int:
    flags = argparse.ArgumentParser(description=__doc__)
    flags.add_argument("folder")
    flags.add_argument("--show", type=int, default=2, help="instances of each breach to print")
    args = flags.parse_args()
    entries, truth, scenario = load(args.folder)
    rec = Record(entries, truth, scenario)
    for rules in RULES:
        rules(rec)
    print(", ".join("%d %s" % (n, k) for k, n in sorted(rec.counts.items())))
    broken, expected = sort_out(rec.breaches, rec.said["known-issue"])
    for rule, found in sorted(broken.items()) + sorted(expected.items()):
        print("%s %s: %d times" % ("BROKEN" if rule in broken else "KNOWN", rule, len(found)))
        for text in found[: args.show - 1] + found[max(args.show - 1, len(found) - 1) :]:
            print("    " + text[:600])
    unnoticed = doctor.unnoticed(rec, scenario)
    for name in unnoticed:
        print("THE CHECKER MISSED a doctored record: " + name)
    with open(os.path.join(args.folder, "verdict.json"), "w") as f:
        json.dump(dict(counts=rec.counts, applied=rec.applied, unnoticed=unnoticed, broken=broken, expected=expected), f, indent=1)
    return 1 if broken else 2 if unnoticed else 0


if __name__ == "__main__":
    sys.exit(main())
