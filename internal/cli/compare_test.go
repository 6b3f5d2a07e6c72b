package cli

import (
	"bytes"
	"encoding/json"
	"testing"

	"example.com/levee/internal/run/sim"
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
