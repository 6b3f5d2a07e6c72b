"""A drill in which the sensors replay logger files. Answers are held against the files themselves, not only the truth log."""

import re

from common import millis, stamp
from drills.kit import drill, strike, wipe_controls
from drills.upgrade import run
from recording.run import Run

STEP, ROWS = 10, 60  # Seconds, and enough rows to outlast the drill.
HOLES = ["", "NAN", "-9999", "NA", "-999.9", "INF", "9999", "ERR"]


def kpa(row: int) -> float | None:
    """Every fourth row has no measurement, so that holes meet every sensor in turn, and no two have the same."""
    return None if row % 4 == 3 else round(60.3 + 0.7 * row, 1)


def rows(form: str, unit: float = 1, point: str = ".") -> list[str]:
    cells = [HOLES[i // 4 % len(HOLES)] if (v := kpa(i)) is None else "%.4f" % (v / unit) for i in range(ROWS)]
    return [form.format(time="00:%02d:%02d" % divmod(STEP * i, 60), n=i, cell=cell.replace(".", point)) + "\n" for i, cell in enumerate(cells)]


TOA5 = '"TOA5","well","CR1000","1","os","cpu","1","t"\n"TIMESTAMP","RECORD","p"\n"TS","RN","psi"\n"","","Smp"\n'
JOINED = rows("2026-03-01 {time},{cell}")
FILES = {
    "plain.csv": "time,p\n" + "".join(JOINED),
    "toa5.dat": TOA5 + "".join(rows('"2026-03-01 {time}",{n},{cell}', unit=6.894757)),
    "comma.csv": "Piezometer 7\n# exported\ntime;p\n" + "".join(rows("25.03.2026 {time};{cell}", unit=100, point=",")),
    "joined.csv": "time,p\n" + "".join(JOINED[20:]) + "time,p\n" + "".join(JOINED[:22]),
}
REPLAYS = "".join(
    "    - {file: %s, column: p, unit: %s, zone: UTC, missing: [ERR], subregions: %d}\n" % (file, unit, n)
    for n, (file, unit) in enumerate(zip(FILES, ("kPa", "psi", "bar", "kPa")))
)

GOOD = "time,p\n2026-03-01 00:00:00,85.1\n2026-03-01 00:01:00,85.2\n"
# Each file could mean two things, and its refusal must name the line.
DOUBTFUL = {
    "two values for one time": (GOOD + "2026-03-01 00:01:00,55.0\n", 4),
    "a torn last row": (GOOD + "2026-03-01 00:02:00,8", 4),
    "a torn row between others": (GOOD + "2026-03-01 00:02:00,8\n2026-03-01 00:03:00,85.3\n", 4),
    "a word for a number": (GOOD + "2026-03-01 00:02:00,8x.3\n2026-03-01 00:03:00,85.3\n", 4),
    "a date that does not exist": (GOOD + "2026-02-30 00:02:00,85.3\n", 4),
    "a comma among points": (GOOD + "2026-03-01 00:02:00,85,3\n2026-03-01 00:03:00,85.3\n", 4),
    "day or month first": ("time,p\n01/03/2026 00:00:00,85.1\n01/03/2026 00:01:00,85.2\n", 2),
    "another unit": (TOA5 + '"2026-03-01 00:00:00",0,12.1\n"2026-03-01 00:01:00",1,12.2\n', 3),
    "an unknown unit in a column": ("time,p,unit\n2026-03-01 00:00:00,85.1,kPa\n2026-03-01 00:01:00,85.2,blips\n", 3),
}


def doubtful_files(r: Run) -> None:
    file = r.write("doubtful.yaml", "extends: calm\nlayout: {subregions: 3}\nvalues: {replays: [{file: doubtful.csv, column: p, unit: kPa, zone: UTC}]}\n")
    r.write("doubtful.csv", GOOD)
    r.expect("drill", "a sound file is read", run(r, "scenario", "replay", file)[0] == 0)
    for name, (text, line) in DOUBTFUL.items():
        r.write("doubtful.csv", text)
        for command in (["scenario", "replay", file], ["up", file, "--dir", r.dir + "-doubtful", "--listen", "127.0.0.1:%d" % (r.port + 10)]):
            status, said = run(r, *command)
            r.expect(
                "P85", "a doubtful logger file is refused with its line", status and re.search(rf"csv: lines? (\d+ and )?{line}\b", said), f"{name}: {said}"
            )


def as_the_files_say(r: Run, c: int) -> None:
    for n in range(len(FILES)):
        for row in range(1, 4 * len(HOLES)):
            window = {"from": stamp(r.began + 1000 * STEP * row), "to": stamp(r.began + 1000 * STEP * (row + 1) - 1)}
            a = r.read(c, "/v1/readings", kind="pressure", subregions=n, **window)
            values = {x["value"] for x in a.get("readings", [])}
            text = "control %d, subregion %d, row %d: %s, %s" % (c, n, row, a.get("label"), values)
            if kpa(row) is None:
                gaps = [g for g in a.get("gaps", []) if millis(g["from"]) > r.began]
                promise = "P129" if HOLES[row // 4] else "P85"
                r.expect(promise, "a missing cell is a gap, never a value", a.get("label") == "gaps-explained" and gaps and not values, text)
            else:
                r.expect("P85", "a row has its cell's value", values == {kpa(row)}, text)


@drill(
    f"""extends: calm
layout: {{subregions: {len(FILES)}, sensors: 40, length: 200}}
mobility: {{min_speed: 0, max_speed: 0}}
protocol: {{seal_after: 1m}}
values:
  replays:
{REPLAYS}""",
    files=FILES,
)
def loggers(r: Run) -> None:
    """Four files give one record in different forms, with holes of eight kinds. The network restarts and loses disks, and is offered files that are in doubt."""
    doubtful_files(r)
    r.at(100)
    strike(r, "storage 1", "wipe", 5)
    r.whole()
    r.at(STEP * 4 * len(HOLES) + 30)
    as_the_files_say(r, 0)
    r.sleep(30)
    wipe_controls(r)
    r.whole()
    r.sleep(10)
    as_the_files_say(r, 1)
    r.finish()
