package scenario

import (
	"fmt"
	"testing"
)

func TestARunOfStorageNodesFailsTogether(t *testing.T) {
	const text = "faults: [{what: cut, who: storage 100-139, from: backhaul, at: 1m, for: 1m}]"
	s, err := Parse("f.yaml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	if err := s.Resize(10); err != nil {
		t.Fatal(err)
	}
	s, err = Parse("copy.yaml", []byte(mustYAML(t, s)))
	if err != nil {
		t.Fatal(err)
	}
	steps := Timeline(s.Faults)
	if got, want := fmt.Sprint(s.Faults, steps), "[cut storage 5-6] [cut storage 5 cut storage 6 heal storage 5 heal storage 6]"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	for links, want := range map[Links]bool{ControlLinks: true, BackupLinks: true, RadioLink: false} {
		if steps[0].Blocks(links, Inbound) != want || steps[0].Blocks(links, Outbound) != want {
			t.Errorf("a cut from the backhaul blocks %s: want %v", links, want)
		}
	}
}
