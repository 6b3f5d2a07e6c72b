package query

import (
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

func TestFiltersKeepOnlyTheSubregionsThatTheyCanMatch(t *testing.T) {
	plan, err := roster.NewPlan(roster.DefaultConfig(1e18, 50))
	if err != nil {
		t.Fatal(err)
	}
	now := plan.Start.Add(time.Hour)
	for params, want := range map[string]string{
		"last=7d&km=20.1-20.4":                "[40]",
		"last=1.5d&km=20-20.5":                "[40]",
		"last=1m&km=20.4-20.6&subregions=41":  "[41]",
		"last=1m&km=24.9-99":                  "[49]",
		"last=1m&sensors=8101,1,2-4,8200":     "[0 1 39 40 41]",
		"last=1m&sensors=8101&km=20.6-30":     "[41]",
		"from=2001-09-09T02:00:00Z&sensors=1": "[0 1]",
		"from=2002-01-01T00:00:00Z":           "must be before now",
		"last=1m&km=25.1-26":                  "the levee is 25 km long",
		"last=1m&km=20.1-20.1":                "positions are 2.0 m apart",
		"last=1m&km=2-1":                      "the lower distance first",
		"last=1m&km=20,1-20,4":                "with decimal points",
		"last=1m&sensors=8100":                "none of the sensors 8100 measures pressure",
		"last=1m&sensors=1&subregions=9":      "none of the sensors",
		"last=1m&sensors=1,99999":             "sensor 99999 is not in the roster",
		"last=1h1d":                           "use a positive duration",
	} {
		values, _ := url.ParseQuery("kind=pressure&" + params)
		var q Query
		asked, err := api.ParseQuery(values)
		if err == nil {
			asked, err = api.ParseQuery(asked.Values())
		}
		if err == nil {
			q, err = Resolve(plan, asked, now, now)
		}
		if got := fmt.Sprint(q.Subregions, err); !strings.Contains(got, want) || err == nil && q.To != now {
			t.Errorf("%s: got %s up to %v, want %s", params, got, q.To, want)
		}
	}
}
