package paths

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/steady"
)

func TestAnotherShardGetsNewsAtOnceAndOtherWordsAfterARest(t *testing.T) {
	var c Cadence
	var sent []int
	word := message.Leading{Nodes: []byte{3}}
	for n := range 24 {
		word.Clock.Sent, word.Records = steady.Start.Add(time.Duration(n)*50*time.Millisecond), nil
		switch n {
		case 8:
			word.Nodes = []byte{1}
		case 9:
			word.Links.Poor = true
		case 11:
			word.Clock.Jumped = true
		case 13:
			word.Records = make([]message.OfficeState, 1)
		}
		if c.Sends(word) {
			sent = append(sent, n)
		}
	}
	if want := []int{0, 6, 8, 9, 11, 13, 19}; !slices.Equal(sent, want) {
		t.Errorf("it gets words %v, want %v", sent, want)
	}
}
