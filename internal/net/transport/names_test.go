package transport

import (
	"testing"

	"example.com/levee/internal/platform/dial"
	"example.com/levee/internal/proto/message"
)

// Only a dial that notices so also outlasts a silent name server.
func TestALinkNoticesANameThatFails(t *testing.T) {
	t.Parallel()
	node := start(t, must(NewCA()), storage0, func(o *Options) {
		o.Resolve = func(message.Addr) (string, error) { return "no..name:7070", nil } // malformed, so no name server is asked
	})
	if _, err := node.dial(t.Context(), control0); err == nil || !dial.NamesFail() {
		t.Errorf("it gets %v, and the trouble is noticed: %v", err, dial.NamesFail())
	}
}
