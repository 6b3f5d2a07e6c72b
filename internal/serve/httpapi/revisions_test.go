package httpapi

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/serve/peer"
)

// tap is between control 0 and control 1, and counts what passes.
type tap struct {
	*world
	calls, bytes atomic.Int64
}

// newTap has before called ahead of each call. That reports whether it has answered in its place.
func newTap(t *testing.T, before func(*tap, http.ResponseWriter) bool) *tap {
	p := new(tap)
	between := httptest.NewServer(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
		if p.calls.Add(1); before(p, rw) {
			return
		}
		reply := httptest.NewRecorder()
		p.servers[1].ServeHTTP(reply, r)
		p.bytes.Add(r.ContentLength + int64(reply.Body.Len()))
		_, _ = io.Copy(rw, reply.Body)
	}))
	t.Cleanup(between.Close)
	p.world = newWorld(t, 0, func(o *Options) { o.Controls = append([]string{o.Controls[0], between.URL}, o.Controls[2:]...) })
	return p
}

func (w *world) reviseAt(control int, comment string) {
	if err := w.controls[control].Revise(&api.Action{Comment: comment}, revision.Change{}); err != nil {
		w.Error(err)
	}
}

func TestProcessesSendEachOtherOnlyWhatIsLackingAndNextToNothingWhenLevel(t *testing.T) {
	t.Parallel()
	p := newTap(t, func(*tap, http.ResponseWriter) bool { return false })
	const each = 600 << 10 // so that they take several calls
	for range 4 {
		p.reviseAt(0, strings.Repeat("w", each))
		p.reviseAt(1, strings.Repeat("e", each))
	}
	mine := p.controls[0].Revisions.State()
	shared, err := p.servers[0].revisionSync.With(t.Context(), 1)
	if west, east := p.controls[0].Revisions.State(), p.controls[1].Revisions.State(); shared != mine || len(west.IDs()) != 8 || west.Digest != east.Digest {
		t.Fatalf("they have %d and %d revisions: %v", len(west.IDs()), len(east.IDs()), err)
	}
	if calls, bytes := p.calls.Swap(0), p.bytes.Swap(0); calls != 3 || bytes > 9*each*4/3 {
		t.Errorf("that took %d calls and %d bytes", calls, bytes)
	}
	if must(p.servers[0].revisionSync.With(t.Context(), 1)); p.calls.Load() != 1 || p.bytes.Load() > 600 {
		t.Errorf("when they are level, it takes %d calls and %d bytes", p.calls.Load(), p.bytes.Load())
	}
	p.reviseAt(1, "news")
	if must(p.servers[0].revisionSync.With(t.Context(), 1)); p.bytes.Load() > each/100 {
		t.Errorf("one short revision takes %d bytes", p.bytes.Load())
	}
}

// The root builds on this list, and a backup keeps it.
func TestTheListOfRevisionsHasThoseOfEveryProcess(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0, certified)
	w.reviseAt(3, "known only there")
	if _, reply := w.request(http.MethodGet, "/v1/revisions", peerToken(message.Operator, 0, 0, 0), ""); !strings.Contains(reply, "signature") {
		t.Errorf("the list is %s", reply)
	}
}

func TestAnExchangeEndsThoughTheOtherKeepsRevising(t *testing.T) {
	t.Parallel()
	p := newTap(t, func(p *tap, _ http.ResponseWriter) bool {
		p.reviseAt(1, "another")
		return false
	})
	p.reviseAt(0, "mine")
	if _, err := p.servers[0].revisionSync.With(t.Context(), 1); err != nil || p.calls.Load() != 2 {
		t.Errorf("after %d calls: %v", p.calls.Load(), err)
	}
}

func TestAReplyThatCannotBeReadConfirmsNothing(t *testing.T) {
	t.Parallel()
	for _, reply := range []string{"not JSON", `{"Unsaved": true, "Revisions": [{"body": "", "signature": ""}]}`} {
		p := newTap(t, func(_ *tap, rw http.ResponseWriter) bool {
			_, _ = io.WriteString(rw, reply)
			return true
		})
		if _, err := p.servers[0].revisionSync.With(t.Context(), 1); err == nil || errors.Is(err, peer.ErrUnsaved) {
			t.Errorf("%s gives %v", reply, err)
		}
	}
}

// It may hang, and every acknowledgement would wait for it.
func TestAChangeDoesNotAskAProcessThatIsKnownToBeDown(t *testing.T) {
	t.Parallel()
	p := newTap(t, func(*tap, http.ResponseWriter) bool { return false })
	s := p.servers[0]
	s.peers.States.Note(api.Control{Control: 1, State: api.ControlIsDown}, time.Now())
	if err := s.authorize(&call{Request: httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil)}, s.peers.Others()); err != nil || p.calls.Load() > 0 {
		t.Errorf("it is asked %d times: %v", p.calls.Load(), err)
	}
}
