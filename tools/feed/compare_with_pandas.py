"""Feeds every numeric column of a logger's file to a running network, and compares what comes back with what pandas reads.

    python3 compare_with_pandas.py --dir .levee --zone=-05:00 CR1000_Table1.dat

The file is TOA5 or USGS RDB. Each column becomes an instrument, so use a network that is made for the purpose.
"""

import argparse
import io
import json
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pandas as pd

RDB_ZONES = {"EST": "-05:00", "EDT": "-04:00", "CST": "-06:00", "CDT": "-05:00", "MST": "-07:00", "MDT": "-06:00", "PST": "-08:00", "PDT": "-07:00"}


def read(path: Path, zone: str) -> pd.DataFrame:
    """Returns the numeric columns by their times in UTC."""
    if "TOA5" in path.read_text(errors="replace")[:8]:
        table = pd.read_csv(path, skiprows=[0, 2, 3], na_values=["NAN"], float_precision="round_trip")
        times = table.pop("TIMESTAMP") + zone
    else:
        lines = [line for line in path.read_text().splitlines() if not line.startswith("#")]
        table = pd.read_csv(io.StringIO("\n".join(lines)), sep="\t", skiprows=[1], float_precision="round_trip", dtype={"site_no": str})
        times = table.pop("datetime") + table.pop("tz_cd").map(RDB_ZONES)
    return table.select_dtypes("number").astype(float).set_index(pd.to_datetime(times, utc=True).dt.as_unit("ms"))


def differences(expected: pd.Series, answer: pd.DataFrame, step: pd.Timedelta) -> list[str]:
    """Holds one instrument's rows against its column: the same values, and a gap for each slot that has none."""
    values = expected.dropna()
    slots = pd.date_range(expected.index.min(), expected.index.max(), freq=step)
    causes = {slot: "no-value" if slot in expected.index else "not-posted" for slot in slots.difference(values.index)}
    label = "gaps-explained" if causes else "complete"
    readings, gaps = answer[answer.gap.isna()], answer[answer.gap.notna()]
    checks = {
        "the readings differ": list(zip(readings.time, readings.value, strict=True)) == sorted(set(values.items())),
        "the gaps differ": dict(zip(gaps.time, gaps.gap, strict=True)) == causes and len(gaps) == len(causes),
        f"the label is not {label}": set(answer.label) == {label},
    }
    return [fault for fault, holds in checks.items() if not holds]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("file", type=Path)
    parser.add_argument("--levee", default="levee", help="the program")
    parser.add_argument("--dir", default=".levee", help="the network's directory")
    parser.add_argument("--zone", default="+00:00", help="the offset of a TOA5 file's times")
    args = parser.parse_args()

    def levee(*words: str, statuses: tuple[int, ...] = (0,)) -> str:
        done = subprocess.run([args.levee, *words, "--dir", args.dir], stdout=subprocess.PIPE, text=True, check=False)
        if done.returncode not in statuses:
            sys.exit(f"levee {words[0]} exited with {done.returncode}")
        return done.stdout

    table = read(args.file, args.zone)
    step = table.index.to_series().diff().median()
    first, last = table.index.min(), table.index.max()
    names = {column: re.sub(r"\W+", "-", f"{args.file.stem}-{column}") for column in table.columns}
    schedule = {"km": 0.1, "interval": f"{step.total_seconds():.0f}s", "from": first.isoformat(), "until": last.isoformat()}
    with tempfile.NamedTemporaryFile("w", suffix=".yaml") as declared:
        json.dump({"instruments": [{"name": name, "quantity": "raw", "unit": "as logged", **schedule} for name in names.values()]}, declared, indent=1)
        declared.flush()
        levee("instruments", "apply", declared.name)

    began = time.monotonic()
    print(levee("feed", str(args.file), *(f"{name}={column}" for column, name in names.items()), f"--zone={args.zone}", "--once"), end="")
    took = time.monotonic() - began
    text = levee("instruments", "query", *names.values(), "--from", (first - step).isoformat(), "--to", last.isoformat(), "--csv", statuses=(0, 3, 4))
    answer = pd.read_csv(io.StringIO(text), float_precision="round_trip", dtype={"gap": "string"})
    answer["time"] = pd.to_datetime(answer.time, utc=True)

    faults = [f"{column}: {fault}" for column, name in names.items() for fault in differences(table[column], answer[answer.instrument == name], step)]
    gaps = answer.gap.value_counts().to_dict()
    print(f"{args.file.name}: {len(names)} columns fed in {took:.1f} s, {answer.value.count()} readings, gaps {gaps}: {'; '.join(faults) or 'equal to pandas'}")
    return 1 if faults else 0


if __name__ == "__main__":
    sys.exit(main())
