package study

import (
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/levee/internal/platform/known"
)

func TestEveryMaskingJobHasAScenario(t *testing.T) {
	jobs := MaskingJobs(1, 1, 0.25)
	hours := 0.0
	for _, j := range jobs {
		sc, limit, err := j.scenario(attackFor)
		if err != nil {
			t.Fatalf("%v: %v", j, err)
		}
		if (j.Attacker == "") != (len(sc.Attackers) == 0) {
			t.Errorf("%v has attackers %+v", j, sc.Attackers)
		}
		if j.Attacker == "" {
			hours += limit.Hours() * float64(sc.Layout.Subregions)
		}
	}
	if hours != 0.25*200*24 {
		t.Errorf("a quarter of a network-day came to %v subregion-hours", hours)
	}
}

func TestMaskingIsCaughtAndTheCrosscheckMissesIt(t *testing.T) {
	o, err := Job{Case{masking12, flood, frames}, 1}.run(context.Background(), 8*time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	m := Masking{o}
	if alarmed, _ := m.score(product).by(2 * enoughDrops); alarmed != 1 || o.NamedAfter == nil || o.BrokenPromises > 0 {
		t.Errorf("got %+v", o)
	}
	// Resends leave the published rule no gap to see.
	if alarmed, judged := m.score("witness crosscheck, alarming gaps").by(enoughDrops); judged != 1 || alarmed != 0 {
		t.Errorf("the crosscheck alarmed in %d of %d", alarmed, judged)
	}

	m = append(m, Outcome{Hours: networkDay, FalseAlarms: map[string]int{product: 2}, Reasons: []string{"wolf"}})
	if text := m.String(); !strings.Contains(text, "% of 1 | 2 in 1.00 days | 2 (0.24 to 7.22) |") || !strings.Contains(text, "wolf") ||
		!strings.Contains(text, "| masking, 12 relays | flood | frames | 1 of 1 |") {
		t.Errorf("got:\n%s", text)
	}
	dir := t.TempDir()
	if err := m.SaveCharts(dir); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"detection", "drops", "surface"} {
		if chart, err := os.ReadFile(filepath.Join(dir, "masking-"+name+".json")); err != nil || !strings.Contains(string(chart), `"series":[{`) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAttacksThatEndEarlyAreNotJudged(t *testing.T) {
	caught := func(drops int) Outcome {
		return Outcome{Drops: drops, Catches: map[string]Catch{product: {Drops: drops}}}
	}
	if alarmed, judged := (Masking{caught(25), caught(9), caught(26), {Drops: 25}, {Drops: 24}}).score(product).by(25); alarmed != 2 || judged != 4 {
		t.Errorf("got %d of %d", alarmed, judged)
	}
}

func TestNoFalseAlarmStillLeavesAnInterval(t *testing.T) {
	if low, high := (rate{days: 10}).interval(); low != 0 || math.Abs(high-0.3689) > 1e-4 {
		t.Errorf("got %v to %v", low, high)
	}
}

func TestKnownIssueManyRelaysHideForLongerAmongLostReports(t *testing.T) {
	expectHiddenAmongLostReports(t, masking40)
}

func TestKnownIssueRelaysThatHoldReportsHideAmongLostOnes(t *testing.T) {
	expectHiddenAmongLostReports(t, holding12)
}

func expectHiddenAmongLostReports(t *testing.T, attacker string) {
	t.Parallel()
	o, err := Job{Case{attacker, seepage, endToEnd}, 1}.run(t.Context(), 8*time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	alarmed, judged := Masking{o}.score(product).by(enoughDrops)
	if judged != 1 || o.BrokenPromises > 0 {
		t.Fatalf("got %+v", o)
	}
	var found string
	if alarmed == 0 {
		found = fmt.Sprintf("no alarm had opened by drop %d", enoughDrops)
	}
	known.Issue(t, found)
}

// dropsInABoil returns how many drops 40 relays make with no alarm, in up to five minutes.
func dropsInABoil(t *testing.T, seed uint64) int {
	t.Helper()
	o, err := Job{Case{masking40, boil, frames}, seed}.run(t.Context(), 5*time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	if o.BrokenPromises > 0 {
		t.Fatal(o.Breaches)
	}
	if catch, caught := o.Catches[product]; caught {
		return catch.Drops
	}
	return o.Drops
}

// A boil has about one ordinary reading for each alarming one, so a drop can at most double the odds of an attack.
func TestKnownIssueSomeAttacksInABoilOutlastTheir25thDrop(t *testing.T) {
	t.Parallel()
	var found string
	for seed := uint64(1); seed <= 24 && found == ""; seed++ {
		if drops := dropsInABoil(t, seed); drops > enoughDrops {
			found = fmt.Sprintf("with seed %d the alarm took %d drops", seed, drops)
		}
	}
	known.Issue(t, found)
}

// BenchmarkMasking gives the shares of attacks that are found in time. Each iteration is one seed, so run it with -benchtime 60x.
func BenchmarkMasking(b *testing.B) {
	for _, c := range cross(of(masking3, masking12, masking40), of(seepage, flood, boil), of(frames)) {
		b.Run(c.Water+"/"+c.Attacker, func(b *testing.B) {
			var runs Masking
			for b.Loop() {
				o, err := Job{c, 920001 + uint64(len(runs))}.run(b.Context(), 10*time.Minute)
				if err != nil {
					b.Fatal(err)
				}
				runs = append(runs, o)
			}
			for _, drops := range []int{fewDrops, enoughDrops} {
				alarmed, judged := runs.score(product).by(drops)
				b.ReportMetric(float64(alarmed), fmt.Sprint("alarmed-by-", drops))
				b.ReportMetric(float64(judged), fmt.Sprint("judged-at-", drops))
			}
			b.ReportMetric(float64(runs.BrokenPromises()), "broken-promises")
		})
	}
}
