# Rules that a stalled replica had taken replaced later ones

**How it showed.** A replica was stopped just after it had taken some rules, and before it had passed them on. Its twin confirmed later ones. On waking, the earlier rules were in force at both, while the log listed the later ones last. A model tester of [another fix](x-change-carried-out-on-waking.md) found it, on real processes. 0.3.0 has it too.

**Cause.** Rules went by their revisions' numbers, and then by their hashes. Two replicas that have not heard of each other's changes give numbers that say nothing of which came first.

**Fix.** Rules have a rank: their date, or just after all the rules that their author knew if that is later. The highest counts. Stored rules have none, and keep their order before all new ones.

A model tester of this fix closed a held alarm, since an alarm still named its rules by their number, and so missed the change. It now names them by their rank.

**Cost.** One more field in a revision of the rules.

**Test.** `TestTheRulesThatWereAppliedLastCountWhateverTheirNumbers`.
