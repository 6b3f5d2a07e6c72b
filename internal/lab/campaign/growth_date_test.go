package campaign

import "testing"

// A reading far beyond the limit counts as growth for two minutes. A late alarm was once dated by the end of those.
func TestALateAlarmAboutGrowthIsDatedByItsReading(t *testing.T) {
	t.Parallel()
	sc, err := Load("testdata/late-growth.yaml")
	if err != nil {
		t.Fatal(err)
	}
	if o, err := Try(t.Context(), sc); err != nil || len(o.Violations) > 0 {
		t.Error(err, o.Violations)
	}
}
