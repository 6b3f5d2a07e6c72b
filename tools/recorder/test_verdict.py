"""A known issue excuses one breach, and only while it shows."""

import unittest

from judging.verdict import GONE, sort_out

RULE = ("P18", "a sound replica answers")
KNOWN = [dict(issue="a lone replica is outvoted", promise=RULE[0], rule=RULE[1], words="clock")]


class Verdicts(unittest.TestCase):
    def test_any_breach_fails_an_ordinary_drill(self) -> None:
        self.assertEqual(sort_out({RULE: ["clock"]}, []), ({"P18, a sound replica answers": ["clock"]}, {}))

    def test_the_expected_breach_passes(self) -> None:
        self.assertEqual(sort_out({RULE: ["clock"]}, KNOWN), ({}, {"P18, a sound replica answers (a lone replica is outvoted)": ["clock"]}))

    def test_its_absence_fails(self) -> None:
        self.assertEqual(list(sort_out({}, KNOWN)[0]), [GONE])

    def test_another_cause_fails(self) -> None:
        self.assertEqual(sort_out({RULE: ["clock", "overload"]}, KNOWN)[0], {"P18, a sound replica answers": ["overload"]})

    def test_another_rule_of_that_promise_fails(self) -> None:
        self.assertEqual(sort_out({RULE: ["clock"], ("P18", "another"): ["clock"]}, KNOWN)[0], {"P18, another": ["clock"]})
