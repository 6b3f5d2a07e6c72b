# The webhook was not told that an alarm had eased

**How it showed.** `rules apply` lowered a standing rule from `action` to `warning`. The alarm fell, and the receiver's last word was still `action`. A model tester of the clients found it, on real processes.

**Cause.** The fall is recorded as a renewal of the figures, and those made no event.

**Fix.** A renewal at a lower level does.

**Cost.** None.

**Tests.** `TestADangerWhoseRuleIsLoweredHasEased`.
