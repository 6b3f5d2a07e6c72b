package fault

import (
	"context"
	"errors"
	"strings"
	"testing"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/truth"
)

// bench is a Machine and a truth log that note what happens, in order.
type bench struct {
	stopped bool
	notes   []string
}

func (b *bench) note(what string) error {
	b.notes = append(b.notes, what)
	return nil
}

func (b *bench) Running() bool                  { return !b.stopped }
func (b *bench) Settle(context.Context) error   { return b.note("settle") }
func (b *bench) Snapshot(context.Context) error { return b.note("copy") }
func (b *bench) HasSnapshot() bool              { return false }
func (b *bench) Wipe() error                    { return b.note("empty") }
func (b *bench) Rollback() error                { return b.note("put back") }
func (b *bench) Corrupt(scenario.Fault) error   { return b.note("harm") }
func (b *bench) Record(e truth.Event)           { _ = b.note(e.Event + ":" + e.What) }

func (b *bench) Start(context.Context) error {
	b.stopped = false
	return b.note("start")
}

func (b *bench) Kill(bool) {
	b.stopped = true
	_ = b.note("end")
}

func TestTheTruthHasAFaultAfterItsEffectAndARepairBefore(t *testing.T) {
	for steps, want := range map[string]string{
		"wipe restart":        "end fault:wipe empty repair:wipe start settle",
		"corrupt restart":     "end fault:corrupt harm repair:corrupt start settle",
		"restart":             "end fault:kill repair:kill start settle",
		"cut restart heal":    "settle fault:cut end fault:kill repair:kill start settle repair:cut settle",
		"pause cut resume":    "settle fault:pause settle repair:pause settle fault:cut",
		"fill-disk die heal":  "settle fault:fill-disk fault:kill repair:fill-disk repair:kill start settle",
		"fill-disk kill heal": "settle fault:fill-disk end fault:kill repair:fill-disk settle",
		"kill pause":          "end fault:kill refused",
		"rollback":            "refused",
	} {
		b := new(bench)
		p := Process{Machine: b, Truth: b, Now: func() roster.Time { return 0 }}
		for step := range strings.FieldsSeq(steps) {
			if step == "die" {
				b.stopped = true
				p.Died()
			} else if err := p.Suffer(t.Context(), scenario.Fault{What: scenario.Action(step)}); errors.Is(err, ErrRefused) {
				_ = b.note("refused")
			}
		}
		if got := strings.Join(b.notes, " "); got != want {
			t.Errorf("%s:\n got %s\nwant %s", steps, got, want)
		}
	}
}
