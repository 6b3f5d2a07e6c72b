package sim_test

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

func TestTheRiseIsThatOfThePlaceNamed(t *testing.T) {
	t.Parallel()
	sc, err := scenario.Parse(t.Name(), []byte(`
extends: storm
layout: {subregions: 3}
queries: {rate: 0, watch: 0, census: 0}
values: {boils: [{km: 0.73, width: 80, lift: 70, at: 30s, rise: 2m}]}`))
	if err != nil {
		t.Fatal(err)
	}
	// The boil gains 35 kPa a minute, and its subregion's mean about 5.
	if a := tellWith(t, sc, sim.Options{}).danger(3 * time.Minute); a.Rise < 25 || a.Rise > 45 {
		t.Errorf("%+v", a)
	}
}

func TestAnAlarmSaysWhenSilenceHoldsItOpen(t *testing.T) {
	for name, share := range map[string]string{"most sensors drown": "0.8", "all of them drown": "1"} {
		t.Run(name, func(t *testing.T) {
			s := calmUntil(t, "values: {boils: [{km: 0.3, width: 80, lift: 70, at: 20s, for: 150s}]}\nfaults: [{what: kill, who: subregion 1, share: "+share+", at: 150s}]")
			const held = "silence holds the alarm open"
			if a := s.danger(140 * time.Second); strings.Contains(a.Detail, held) {
				t.Errorf("during the boil: %s", a.Detail)
			}
			dated := regexp.MustCompile(`^\d of [^.]*, as of \d{4}-\d\d-\d\d [\d:]{8} UTC\. `)
			if a := s.danger(6 * time.Minute); a.Closed != nil || !strings.Contains(a.Detail, held) || !dated.MatchString(a.Detail) {
				t.Errorf("after it: %+v", a)
			}
		})
	}
}

func TestAnAlarmSaysWhenTheWaterHasStoppedRising(t *testing.T) {
	s := calmUntil(t, "values: {boils: [{km: 0.3, width: 80, lift: 70, at: 30s, rise: 2m}]}")
	if a := s.danger(150 * time.Second); a.Rate == nil || a.Rate.Direction != api.Rising {
		t.Errorf("as it rises: %+v", a)
	}
	a := s.danger(12 * time.Minute)
	if a.Rate.Direction != api.Steady || a.Fastest.PerMinute < 25 || a.Fastest.To >= a.Rate.From ||
		!strings.Contains(a.Detail, a.Rate.Text("kPa")) || !strings.Contains(a.Detail, a.Fastest.Text("kPa")) {
		t.Errorf("ten minutes later: %+v", a)
	}
}
