package main

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestALeveeIsAddedToARunningNetworkAndNeedsNoOther(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	awaitReady(t, begin(t, "up", small, "--dir", dir, "--subregions", "6", "--set", "layout.breaks=[3]", "--set", "shard_size=3", "--record"), dir)
	r := open(t, dir)
	r.awaitComplete()
	levee(t, 2, "grow", "--dir", dir, "--subregions", "8", "--new-levee")
	if said := levee(t, 0, "grow", "--dir", dir, "--subregions", "9", "--new-levee"); !strings.Contains(said, "before subregions 3,6") {
		t.Errorf("it says: %s", said)
	}
	r = open(t, dir)
	r.awaitComplete(6, 7, 8)
	load := begin(t, "load", "--dir", dir, "--for", "10s")
	for _, node := range []string{"3", "4", "5"} {
		r.fault("kill storage " + node)
	}
	r.requireUnavailable(4)
	for _, sensor := range r.awaitComplete(2, 6).Readings {
		if home := sensor.Sensor / 12; sensor.Subregion == 2 && home > 2 {
			t.Errorf("a sensor of subregion %d has crossed the break: %+v", home, sensor)
		}
	}
	requirePromisesKept(t, load, dir)

	proof := filepath.Join(t.TempDir(), "proof.json")
	// With a lag of 2 s, any one window may rightly have a gap.
	r.untilDone("query", "pressure", "--subregions", "2,6", "--last", "5s", "--proof", proof, "--dir", dir)
	levee(t, 0, "verify", proof, "--key", filepath.Join(dir, "authority.json"))
}
