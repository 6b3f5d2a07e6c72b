package cli

import (
	"strings"
	"testing"
	"time"
)

func TestAWindowTakesTimesAsPeopleTypeThem(t *testing.T) {
	now := time.Date(2027, 1, 5, 10, 6, 0, 0, time.UTC)
	for typed, want := range map[[2]string][2]string{
		{"2027-01-05 10:06", ""}:                              {"2027-01-05T10:06:00Z", ""},
		{"2027-01-04T10:00:00.5+02:00", "2027-01-05"}:         {"2027-01-04T08:00:00.5Z", "2027-01-05T00:00:00Z"},
		{"2027-01-05 09:43:07 UTC", "2027-01-05 10:00:00.25"}: {"2027-01-05T09:43:07Z", "2027-01-05T10:00:00.25Z"},
		{"9:43", "10:15"}:                                     {"2027-01-05T09:43:00Z", "2027-01-05T10:15:00Z"},
		{"23:00", "1:00"}:                                     {"2027-01-04T23:00:00Z", "2027-01-05T01:00:00Z"},
		{"2027-01-02 10:00", "11:00"}:                         {"2027-01-02T10:00:00Z", "2027-01-02T11:00:00Z"},
		{"10:00", "9:00"}:                                     {"2027-01-05T10:00:00Z", "2027-01-05T09:00:00Z"},
		{"", "10:15"}:                                         {"", "2027-01-05T10:15:00Z"},
		{"", "21:00"}:                                         {"", "2027-01-04T21:00:00Z"},
		{"0:30+02:00", ""}:                                    {"2027-01-04T22:30:00Z", ""},
	} {
		var from, to timeValue
		if from.Set(typed[0]) != nil || to.Set(typed[1]) != nil {
			t.Errorf("%q is refused", typed)
		} else if start, end := windowEnds(from, to, now); [2]string{start, end} != want {
			t.Errorf("%q is %s to %s", typed, start, end)
		}
	}
	for _, typed := range []string{"yesterday", "25:00", "2027-02-30 10:00", "05/01/2027 10:00"} {
		if err := new(timeValue).Set(typed); err == nil || strings.Contains(err.Error(), "URL") {
			t.Errorf("%q: %v", typed, err)
		}
	}
}
