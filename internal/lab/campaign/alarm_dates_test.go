package campaign

import "testing"

func requirePassed(t *testing.T, path string) {
	t.Helper()
	sc, err := Load(path)
	if err != nil {
		t.Fatal(err)
	}
	if o, err := Try(t.Context(), sc); err != nil || len(o.Violations) > 0 {
		t.Error(err, o.Violations)
	}
}

// A reading far beyond the limit counts as growth for two minutes, but the danger did not last that long.
func TestALateAlarmAboutGrowthIsDatedByItsReading(t *testing.T) {
	t.Parallel()
	requirePassed(t, "testdata/late-growth.yaml")
}

// Most sensors' old readings come before any fresh one, as if the clock were fast.
func TestABacklogThatComesFirstAsAnOutageEndsRaisesNoSilenceAlarm(t *testing.T) {
	t.Parallel()
	requirePassed(t, "testdata/date-set-back.yaml")
}
