package cli

import (
	"bytes"
	"strings"
	"testing"
)

func TestSimAndCampaignCommandLines(t *testing.T) {
	const tiny = "sim calm --subregions 2 --set layout.sensors=40 --set length=200 --set rate=1 --for 70s"
	for line, want := range map[string]struct {
		status int
		says   string
	}{
		tiny:                        {0, "broken promises 0 in"},
		tiny + " --seeds 2":         {0, "seed 2: 0 broken promises"},
		tiny + " --json":            {0, `"busiest_sensor"`},
		"sim calm storm":            {statusUsage, "Usage: levee sim [SCENARIO]"},
		"sim nowhere":               {statusUsage, "nowhere"},
		"sim --for 0s":              {statusUsage, "--for 0s: use 1s to"},
		"sim --seeds 0":             {statusUsage, "--seeds 0: use 1 to"},
		"campaign --workers -1":     {statusUsage, "--workers -1"},
		"campaign --stop-after -1":  {statusUsage, "--stop-after -1"},
		"campaign --seed 7 --show":  {0, "name: campaign-7"},
		"campaign --show --seeds 2": {statusUsage, "show"},
	} {
		var out bytes.Buffer
		if status := Main(strings.Fields(line), &out, &out); status != want.status || !strings.Contains(out.String(), want.says) {
			t.Errorf("levee %s: exit status %d\n%s", line, status, &out)
		}
	}
}

func TestASurgeIsPlayedAndAMissedGuardCanFailIt(t *testing.T) {
	const surge = "sim surge --subregions 4 --set layout=small --set onset=0s --set filling=0s --for 45s --set attackers=[]"
	// At this loss a node at times really hears no sensor, which the checker would blame on a slow control process.
	const lossy = surge + " --set report_loss=0.9 --set slowed=0"
	for line, want := range map[string]struct {
		status int
		says   string
	}{
		surge + " --require-guards": {0, "viewers wait"},
		lossy:                       {0, "guard MISSED"},
		lossy + " --require-guards": {statusMissed, "missed guards: delivered by the watermark"},
		"bench surge --for 1s":      {statusUsage, "height lasts at least 30s"},
	} {
		var out bytes.Buffer
		if status := Main(strings.Fields(line), &out, &out); status != want.status || !strings.Contains(out.String(), want.says) {
			t.Errorf("levee %s: exit status %d\n%s", line, status, &out)
		}
	}
}
