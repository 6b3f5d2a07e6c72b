package main

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"example.com/levee/api"
	"example.com/levee/client"
)

// atDesk returns a client with a new token for a district.
func (r running) atDesk(district string) *client.Client {
	r.Helper()
	said := strings.Fields(levee(r.T, 0, "tokens", "add", "desk "+district, "--role", "operator", "--district", district, "--expires", "1d", "--dir", r.dir))
	config, err := client.ReadConfig(r.dir)
	if err != nil {
		r.Fatal(err)
	}
	config.Token = said[len(said)-1]
	c, err := client.New(config)
	if err != nil {
		r.Fatal(err)
	}
	r.Cleanup(c.Close)
	return c
}

func TestDistrictsAreRedrawnOnARunningNetwork(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	awaitReady(t, begin(t, "up", small, "--dir", dir, "--set", "layout.districts=[{name: West}, {name: East}]"), dir)
	r := open(t, dir)
	r.awaitComplete()
	says := func(status int, want string, args ...string) {
		t.Helper()
		if said := strings.Join(strings.Fields(levee(t, status, append(args, "--dir", dir)...)), " "); !strings.Contains(said, want) {
			t.Errorf("levee %v says %q, and not %q", args, said, want)
		}
	}
	west := r.atDesk("west")
	noteIn := func(subregion string) (status int) {
		_, err := west.Note(t.Context(), api.PlacedNote{Note: api.Note{Comment: "seen"}, Subregions: subregion})
		if p, refused := errors.AsType[*api.Problem](err); refused {
			return p.Status
		} else if err != nil {
			t.Fatal(err)
		}
		return http.StatusOK
	}
	says(0, "West 0-1 East 2-3", "districts")
	if got := noteIn("1"); got != http.StatusOK {
		t.Errorf("a note in the district gets %d", got)
	}

	says(0, "West 0 Weir 1 East 2-3", "districts", "set", "Weir=1")
	if got := noteIn("1"); got != http.StatusForbidden {
		t.Errorf("a note in what has been handed over gets %d", got)
	}
	says(0, "West 0,3 Weir 1 East 2", "districts", "set", "WEST=West,3")
	if got := noteIn("3"); got != http.StatusOK {
		t.Errorf("a note in what has been taken over gets %d", got)
	}
	says(2, "would have no subregions left", "districts", "set", "West=0-1")
	says(2, "is missing from the list", "settings", "set", "layout.districts=[{name: West, subregions: 0-3}]")
	says(2, `no district is named "North"`, "tokens", "add", "kim", "--district", "North")
	says(0, "4 spare sensors", "sensors", "--state", "spare", "--district", "weir")

	says(0, "(none) 0,3", "districts", "remove", "West")
	says(0, "(none) 0,3", "districts", "remove", "West")
	says(0, "West (removed)", "tokens")
	says(0, "districts (West, Weir)", "actions")
}
