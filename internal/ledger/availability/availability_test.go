package availability

import (
	"strings"
	"testing"
	"time"

	"example.com/levee/internal/proto/roster"
)

func TestOf(t *testing.T) {
	plan := &roster.Plan{Config: roster.Config{Start: roster.Time(time.Hour), Period: time.Second}}
	at := func(minutes time.Duration) roster.Time { return plan.Start.Add(minutes * time.Minute) }
	for name, c := range map[string]struct {
		change func(*Facts, *Window)
		want   Reason
	}{
		"sound":                     {func(*Facts, *Window) {}, Available},
		"no facts":                  {func(f *Facts, _ *Window) { *f = Facts{} }, Unchecked},
		"unread before the window":  {func(f *Facts, w *Window) { f.UnreadUntil = w.From }, Available},
		"unread into the window":    {func(f *Facts, w *Window) { f.UnreadUntil = w.From + 1 }, HistoryUnread},
		"unread from its last slot": {func(f *Facts, w *Window) { f.UnreadFrom, f.UnreadUntil = w.To, roster.Never }, HistoryUnread},
		"unread after the window":   {func(f *Facts, w *Window) { f.UnreadFrom, f.UnreadUntil = w.To+1, roster.Never }, Available},
		"growth within the window":  {func(f *Facts, w *Window) { f.Undecided = w.To }, GrowthUndecided},
		"growth after the window":   {func(f *Facts, w *Window) { f.Undecided = w.To + 1 }, Available},
		"node down":                 {func(f *Facts, _ *Window) { f.Storage = NodeDown }, NodeDown},
		"expired up to the window":  {func(f *Facts, w *Window) { f.Expired = w.From }, Available},
		"expired into the window":   {func(f *Facts, w *Window) { f.Expired = w.From + 1 }, Expired},
		"expired before its keys":   {func(f *Facts, w *Window) { f.Expired, f.Keyless = w.From+1, at(15) }, Expired},
		"audited to the watermark":  {func(f *Facts, w *Window) { f.Audited = w.Watermark }, Available},
		"audit behind":              {func(f *Facts, w *Window) { f.Audited = w.Watermark - 1 }, AuditBehind},
		"clock unchecked":           {func(f *Facts, _ *Window) { f.InStep = false }, ClockWrong},
		"before the start":          {func(_ *Facts, w *Window) { w.From, w.To = at(-5), plan.Start-1 }, BeforeStart},
		"up to the first slot":      {func(_ *Facts, w *Window) { w.From, w.To = at(-5), plan.Start }, Available},
		"after the last period":     {func(_ *Facts, w *Window) { w.To, w.Watermark = at(7e7), at(7e7) }, AfterEnd},
		"after the watermark":       {func(_ *Facts, w *Window) { w.From = w.Watermark }, NoSlot},
	} {
		f, w := Sound(), Window{From: at(10), To: at(20), Watermark: at(19)}
		c.change(&f, &w)
		got := Of(plan, 0, f, w)
		if got != c.want {
			t.Errorf("%s: reason %d, want %d", name, got, c.want)
		}
		if words := f.Explain(got, 3); (words == "") != (got == Available) || strings.Contains(words, "{") {
			t.Errorf("%s: explained as %q", name, words)
		}
	}
}
