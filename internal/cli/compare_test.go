package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"example.com/levee/api"
	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/radiosim"
)

func TestCompareRunsEveryCombination(t *testing.T) {
	var out, errs bytes.Buffer
	args := []string{"sim", "calm", "--subregions", "2", "--set", "layout.sensors=20", "--set", "length=100", "--for", "70s", "--json",
		"--compare", "witnesses=0,8", "--compare", "backhaul=satellite,{round_trip: 50ms, mbits: 1}"}
	var lines []struct {
		Settings map[string]string
		Battery  float64 `json:"battery_days"`
		Links    map[string]sim.Bill
	}
	if status := Main(args, &out, &errs); status != 0 || json.Unmarshal(out.Bytes(), &lines) != nil || len(lines) != 4 {
		t.Fatalf("status %d: %s%s", status, &out, &errs)
	}
	if bill := lines[2].Links["satellite"]; lines[2].Settings["witnesses"] != "8" || bill.Nodes != 2 || bill.GBAMonth <= 0 || lines[2].Battery == lines[0].Battery {
		t.Errorf("got %+v", lines)
	}
	for _, bad := range []string{"witnesses", "witnesses=4,", "witnesses=4,99", "nothing=1,2"} {
		if status := Main([]string{"sim", "calm", "--compare", bad}, &out, &errs); status != statusUsage {
			t.Errorf("--compare %s gives status %d", bad, status)
		}
	}
}

// attacked is a run of two minutes with one masking attack, which is noticed after so many seconds, or never if that is 0.
func attacked(seed uint64, noticed api.Time, falseAlarms int, interrupted bool) *sim.Result {
	r := &sim.Result{Seeds: []uint64{seed}, Interrupted: interrupted, Result: check.Merged(), Figures: radiosim.Figures{Seconds: 120,
		Busiest: radiosim.Busiest{Bytes: 8000 * seed}, ByHop: []radiosim.HopLoad{{SensorSeconds: 600, SentBytes: 4000 * seed, ReceivedBytes: 6000 * seed}}}}
	r.FalseAlarms, r.Masking = falseAlarms, []check.Masking{{FirstDrop: 1000}}
	if noticed > 0 {
		r.Masking[0].Alarm = new(1000 + 1000*noticed)
	}
	return r
}

func TestAComparisonWeighsDetectionAgainstOverheadWithItsSpread(t *testing.T) {
	variants := [][]string{{"witnesses=0"}, {"witnesses=4"}, {"witnesses=8"}}
	results := [][]*sim.Result{{attacked(1, 20, 0, false), attacked(2, 0, 1, false), attacked(3, 40, 2, false)}, {attacked(1, 10, 0, false), attacked(2, 0, 0, true)}, nil}
	printed := func(asJSON bool) string {
		var out strings.Builder
		cmd := new(cobra.Command)
		if cmd.SetOut(&out); printComparison(cmd, variants, results, 3, asJSON) != nil {
			t.Fatal("it fails")
		}
		return strings.Join(strings.Fields(out.String()), " ")
	}
	for _, want := range []string{"2.00 kB 12.0 kB - - - - 67% 40 s 3 0", "3 seeds 0 days 1.00-3.00 kB 4.0-12.0 kB - - - - 0-100% 20 s-never 0-2",
		"100% 10 s 0 0", "Interrupted: witnesses=4: 1 of 3 seeds witnesses=8: not begun"} {
		if !strings.Contains(printed(false), want) {
			t.Errorf("%q is not in %q", want, printed(false))
		}
	}
	var lines []struct {
		Detected check.Ratio
		Runs     []struct {
			Seeds       []uint64
			Interrupted bool
			Masking     []check.Masking
			Compared    comparedFigures
		}
	}
	if err := json.Unmarshal([]byte(printed(true)), &lines); err != nil {
		t.Fatal(err)
	}
	if cut := lines[1].Runs[1]; lines[0].Detected != (check.Ratio{Count: 2, Of: 3}) || !cut.Interrupted || cut.Seeds[0] != 2 || len(cut.Masking) != 1 || cut.Compared.RadioBytes != 2000 {
		t.Errorf("got %+v", lines)
	}
}

// interrupter cancels once a simulation logs the failure of storage 1.
type interrupter context.CancelFunc

func (i interrupter) Write(p []byte) (int, error) {
	if bytes.Contains(p, []byte("storage 1")) {
		i()
	}
	return len(p), nil
}

func TestAnInterruptedSimulationPrintsWhatItHas(t *testing.T) {
	for flags, want := range map[string]string{"": "seed 1, interrupted", "--json": `"interrupted": true`, "--compare witnesses=4,8": "1 of 3 seeds, cut short at"} {
		ctx, cancel := context.WithCancel(t.Context())
		var out strings.Builder
		root := rootCommand()
		root.SetArgs(append(strings.Fields("sim calm --subregions 2 --set layout.sensors=20 --set length=100 --for 1h --seeds 3 --workers 1 --verbose "+flags),
			"--set", "faults+={what: kill, who: storage 1, at: 30s}"))
		root.SetOut(&out)
		root.SetErr(interrupter(cancel))
		if _, _, err := execute(ctx, root); !errors.Is(err, context.Canceled) || !strings.Contains(out.String(), want) {
			t.Errorf("%s: %v: %s", flags, err, &out)
		}
	}
}
