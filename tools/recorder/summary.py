#!/usr/bin/env python3
"""Sums up the verdicts of the records in the folders that are given."""

import collections
import json
import pathlib
import re
import sys

from common import Json


def summarize(folders: list[pathlib.Path]) -> bool:
    """Prints each rule that was broken, with its drills and one instance, and returns whether all is well."""
    verdicts: dict[str, Json] = {f.name: json.loads((f / "verdict.json").read_text()) for f in folders if (f / "verdict.json").exists()}
    counts: collections.Counter[str] = collections.Counter()
    applied: collections.Counter[str] = collections.Counter()
    broken: dict[str, dict[str, list[str]]] = collections.defaultdict(dict)
    for name, verdict in verdicts.items():
        counts.update(verdict["counts"])
        applied.update(verdict["applied"])
        for rule, found in verdict["broken"].items():
            broken[rule][name] = found
        for rule, found in verdict["expected"].items():
            print("KNOWN %s: %s (%d)" % (rule, name, len(found)))
        for doctored in verdict.get("unnoticed", ()):
            broken["checker, notices a doctored record"].setdefault(name, []).append(doctored)
    for folder in folders:
        if folder.name not in verdicts:
            broken["drill, is played and judged"][folder.name] = ["see %s.log" % folder]
    for rule in sorted(broken, key=lambda rule: (int(re.sub(r"\D", "", rule.split(",")[0]) or 0), rule)):
        print("BROKEN %s: %s" % (rule, ", ".join("%s (%d)" % (name, len(found)) for name, found in broken[rule].items())))
        print("    " + " ".join(next(iter(broken[rule].values()))[0].split())[:260])
    promises = re.findall(r"^- \*\*(P\d+)\.", pathlib.Path(__file__).with_name("promises.md").read_text(), re.MULTILINE)
    failed = {name for drills in broken.values() for name in drills}
    print(", ".join("%d %s" % (counts[k], k) for k in ("faults", "answers", "stream labels", "actions confirmed", "proofs", "webhook posts")))
    print("No rule of their own was applied for: " + " ".join(p for p in promises if not applied[p]))
    print(
        "%d of %d drills went as they must. %d of %d promises were broken, beside the known issues."
        % (len(folders) - len(failed), len(folders), len({rule.split(",")[0] for rule in broken} & set(promises)), len(promises))
    )
    return not broken


if __name__ == "__main__":
    sys.exit(not summarize([f for f in map(pathlib.Path, sys.argv[1:]) if f.is_dir()]))
