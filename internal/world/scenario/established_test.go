package scenario

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestARuleLongerThanTheRetentionStopsOnlyANewNetwork(t *testing.T) {
	const rule = "danger=[{above: 80, count: 350, over: 10m}]"
	for setting, refused := range map[string]bool{
		"retention=3m":  true,
		"retention=10m": false,
		"changes=[{at: 1m, retention: 3m}, {at: 9m, retention: 1h}]": true,
		"changes=[{at: 1m, seal_after: 8h}]":                         false,
	} {
		_, err := Load("calm", Overrides{Set: []string{rule, setting}})
		if refused != (err != nil) || refused && !strings.Contains(err.Error(), "over 10m is longer than readings are kept") {
			t.Errorf("%s: a new network gets %v", setting, err)
		}
		if _, err := Load("calm", Overrides{Set: []string{rule, setting}, Established: true}); err != nil {
			t.Errorf("%s: an established network gets %v", setting, err)
		}
	}
}

func TestAnEstablishedNetworkKeepsTheHeadingsThatItBeganWith(t *testing.T) {
	for _, c := range []struct {
		column, unit string
		opens        bool
	}{
		{"Pore (Ems)", "kPa", true},
		{"Wet (m3 m-3)", "percent", true},
		{"Pore (psi)", "kPa", false}, // no release has taken this
	} {
		file := filepath.Join(t.TempDir(), "well.csv")
		if err := os.WriteFile(file, []byte("time,"+c.column+"\n2024-01-01 01:00,30.1\n2024-01-01 02:00,30.2\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		set := []string{"values.replays=[{file: '" + file + "', column: '" + c.column + "', unit: " + c.unit + ", zone: UTC}]"}
		if _, err := Load("calm", Overrides{Set: set}); err == nil || !strings.Contains(err.Error(), "the file gives") {
			t.Errorf("%s: a new network gets %v", c.column, err)
		}
		if _, err := Load("calm", Overrides{Set: set, Established: true}); c.opens != (err == nil) {
			t.Errorf("%s: an established network gets %v", c.column, err)
		}
	}
}
