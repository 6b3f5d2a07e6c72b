"""Whether a drill went as it must: it breaks no rule, or just those that it names for a known issue."""

from common import Json

GONE = "drill, its known issue shows"


def sort_out(breaches: dict[tuple[str, str], list[str]], known: list[Json]) -> tuple[dict[str, list[str]], dict[str, list[str]]]:
    """Returns what fails the drill, by rule, and what it expected, by rule and issue. An expected breach that is absent fails it too."""
    broken = {"%s, %s" % rule: found for rule, found in breaches.items()}
    expected: dict[str, list[str]] = {}
    for k in known:
        rule = "%s, %s" % (k["promise"], k["rule"])
        found = broken.pop(rule, [])
        if others := [text for text in found if k["words"] not in text]:
            broken[rule] = others
        if its := [text for text in found if k["words"] in text]:
            expected["%s (%s)" % (rule, k["issue"])] = its
        else:
            broken.setdefault(GONE, []).append("%s was not broken. If it is fixed that %s, expect that no longer" % (rule, k["issue"]))
    return broken, expected
