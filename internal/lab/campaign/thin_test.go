package campaign

import (
	"fmt"
	"testing"

	"example.com/levee/internal/platform/known"
)

func tried(t *testing.T, text string) Outcome {
	t.Helper()
	sc, err := Load(saved(t, "version: 1\n"+text))
	if err != nil {
		t.Fatal(err)
	}
	outcome, err := Try(t.Context(), sc)
	if err != nil {
		t.Fatal(err)
	}
	return outcome
}

func sensorsThatDoNotRoam(seed int) string {
	return fmt.Sprintf(`seed: %d
layout: {subregions: 4, sensors: 140, length: 500, spares: 2}
mobility: {min_speed: 2, max_speed: 5, roam: 10}
radio: {loss: 0.15, fringe: 0.4}
queries: {rate: 0.05, watch: 0, census: 0, max_window: 9m}`, seed)
}

// A few sensors that stay at a thin place must carry all that lies behind them. Whether a levee has such a place is chance, so this tries several.
func TestSensorsThatDoNotRoamKeepUp(t *testing.T) {
	t.Parallel()
	for _, seed := range []int{1900176, 1, 2, 3, 4, 5, 6, 7} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			o := tried(t, sensorsThatDoNotRoam(seed))
			if len(o.Violations) > 0 {
				t.Error(o)
			}
		})
	}
}

// The relays at this layout's thin place need more airtime than their budget, so they put readings off until the next period.
// With a fringe, 99% should arrive by the watermark.
func TestKnownIssueReadingsComeLateBehindAThinPlace(t *testing.T) {
	t.Parallel()
	o := tried(t, sensorsThatDoNotRoam(1900176))
	if o.Verdict == nil || o.Verdict.Delivered.Of == 0 {
		t.Fatal(o)
	}
	var found string
	if inTime := o.Verdict.Delivered; inTime.Value() < 0.99 {
		found = fmt.Sprintf("%v readings arrive by the watermark", inTime)
	}
	known.Issue(t, found)
}
