package query_test

import (
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
)

// stepsIn returns those of a window whose ends are given in the zone.
func stepsIn(zone, step, from, to string) (_ []api.Step, stepText string, _ error) {
	params := url.Values{"kind": {"pressure"}, "last": {"1h"}, "zone": {zone}}
	if step != "" {
		params.Set("step", step)
	}
	asked, err := api.ParseSeriesQuery(params)
	if err != nil {
		return nil, "", err
	}
	location, _ := api.ParseZone(zone)
	at := func(text string) roster.Time {
		t, _ := time.ParseInLocation("2006-01-02 15:04", text, location)
		return roster.TimeOf(t)
	}
	plan, err := roster.NewPlan(roster.DefaultConfig(at("2020-01-01 06:17").Add(15570*time.Millisecond), 2))
	if err != nil {
		return nil, "", err
	}
	s := query.SeriesOf(plan, query.Query{Values: roster.AllValues, Subregions: []int{0}, From: at(from), To: at(to), Watermark: at(to)})
	if err := s.Divide(plan, asked); err != nil {
		return nil, "", err
	}
	return s.Stepping.Steps(plan, s.From, s.To), s.Answer(plan, nil).Step, nil
}

func TestStepsFollowTheClocksOfTheirZone(t *testing.T) {
	for _, c := range []struct{ zone, step, from, to, hours string }{
		{"Europe/Amsterdam", "1d", "2027-03-27 00:00", "2027-03-30 00:00", "24 23 24"},
		{"Europe/Amsterdam", "1d", "2027-10-30 18:00", "2027-11-01 03:00", "6 25 3"},
		{"Europe/Amsterdam", "1h", "2027-10-31 01:00", "2027-10-31 04:00", "1 1 1 1"},
		{"Europe/Amsterdam", "1h", "2027-03-28 01:00", "2027-03-28 04:00", "1 1"},
		{"Europe/Amsterdam", "2h", "2027-10-31 00:00", "2027-10-31 06:00", "2 3 2"},
		{"Europe/Amsterdam", "2h", "2027-03-28 00:00", "2027-03-28 06:00", "2 1 2"},
		{"Europe/Amsterdam", "3h", "2027-10-31 00:00", "2027-10-31 06:00", "4 3"},
		{"Europe/Amsterdam", "1w", "2027-03-20 00:00", "2027-03-30 00:00", "48 167 24"},
		{"Europe/Amsterdam", "2d", "2027-03-27 12:00", "2027-04-01 00:00", "35 48 24"},
		{"America/New_York", "1mo", "2028-02-01 00:00", "2028-04-02 00:00", "696 743 24"},
		{"UTC", "3mo", "2027-03-31 00:00", "2027-07-02 00:00", "24 2184 24"},
		{"UTC", "1y", "2027-12-31 00:00", "2029-01-02 00:00", "24 8784 24"},
		{"Asia/Kathmandu", "1h", "2027-01-01 09:30", "2027-01-01 11:15", "0.5 1 0.25"},
		{"-03:30", "1d", "2027-01-01 23:00", "2027-01-02 02:00", "1 2"},
		// These change their clocks at midnight, or by half an hour.
		{"America/Havana", "1d", "2025-03-08 00:00", "2025-03-11 00:00", "24 23 24"},
		{"America/Havana", "1d", "2025-11-01 00:00", "2025-11-04 00:00", "24 25 24"},
		{"America/Santiago", "1d", "2025-04-04 00:00", "2025-04-07 00:00", "24 25 24"},
		{"Australia/Lord_Howe", "1h", "2025-04-06 00:00", "2025-04-06 03:00", "1 1.5 1"},
		{"Europe/Amsterdam", "12h", "2040-12-30 12:00", "2041-01-01 12:00", "12 12 12 12"},
	} {
		steps, _, err := stepsIn(c.zone, c.step, c.from, c.to)
		var hours []string
		for _, s := range steps {
			hours = append(hours, fmt.Sprint(s.To.UTC().Sub(s.From.UTC()).Hours()))
		}
		if got := strings.Join(hours, " "); err != nil || got != c.hours {
			t.Errorf("%+v: the steps have %s hours: %v", c, got, err)
		}
	}
}

func TestEachDayOfTenYearsEndsWhereItsDateDoes(t *testing.T) {
	for _, zone := range []string{"Europe/Dublin", "America/Asuncion", "Africa/Cairo", "Asia/Beirut", "Pacific/Chatham"} {
		steps, _, err := stepsIn(zone, "1d", "2020-06-01 00:00", "2030-06-01 00:00")
		location, _ := api.ParseZone(zone)
		date := func(t api.Time) string { return t.UTC().In(location).Format(time.DateOnly) }
		if err != nil || len(steps) != 3652 || slices.ContainsFunc(steps, func(s api.Step) bool { return date(s.From) != date(s.To-1) || date(s.From) == date(s.To) }) {
			t.Errorf("%s has %d days, or one that is not a date: %v", zone, len(steps), err)
		}
	}
}

func TestASeriesInAZoneChoosesAStepOfTheCalendar(t *testing.T) {
	for to, want := range map[string]string{"2021-01-01 02:00": "1m", "2021-01-12 00:00": "1h", "2021-11-01 00:00": "1d", "2023-01-01 00:00": "1w", "2031-01-01 00:00": "1mo"} {
		if _, got, err := stepsIn("Europe/Amsterdam", "", "2021-01-01 00:00", to); err != nil || got != want {
			t.Errorf("up to %s the step is %s, want %s: %v", to, got, want, err)
		}
	}
}

func TestAStepThatNoCalendarHasIsRefusedWithItsCause(t *testing.T) {
	for _, c := range []struct{ zone, step, want string }{
		{"Amsterdam", "1d", "use a name such as"}, {"Local", "1d", "use a name such as"}, {"../../etc/passwd", "1d", "use a name such as"},
		{"UTC", "7m", "follows no clock"}, {"UTC", "30s", "follows no clock"}, {"UTC", "36h", "follows no clock"},
		{"UTC", "5mo", "does not divide a year"}, {"UTC", "0w", "or 1w, 1mo"}, {"UTC", "1m", "may have 100000"},
	} {
		if _, _, err := stepsIn(c.zone, c.step, "2021-01-01 00:00", "2022-01-01 00:00"); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestASeriesOfTheFutureNamesTheStepThatWasAskedFor(t *testing.T) {
	plan, err := roster.NewPlan(roster.DefaultConfig(roster.TimeOf(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)), 2))
	if err != nil {
		t.Fatal(err)
	}
	from := plan.Start.Add(59 * api.Day)
	s := query.SeriesOf(plan, query.Query{Values: roster.AllValues, Subregions: []int{0}, From: from, To: from.Add(743 * time.Hour), Watermark: plan.Start.Add(api.Day)})
	if err := s.Divide(plan, api.SeriesQuery{Step: api.Day, Zone: "Europe/Amsterdam"}); err != nil {
		t.Fatal(err)
	}
	if a := s.Answer(plan, nil); a.Step != "1d" || a.StepSeconds != api.Day.Seconds() || s.Steps(plan) != 1 {
		t.Errorf("it has %d steps of %q, or %v s", s.Steps(plan), a.Step, a.StepSeconds)
	}
}
