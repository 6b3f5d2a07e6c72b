package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/serve/console"

	"example.com/levee/api"
)

// deadlineRecorder counts the writes that a client could hold up for ever.
type deadlineRecorder struct {
	*httptest.ResponseRecorder
	bounded   bool
	unbounded int
}

func (r *deadlineRecorder) SetWriteDeadline(at time.Time) error {
	r.bounded = !at.IsZero()
	return nil
}

func (r *deadlineRecorder) Write(piece []byte) (int, error) {
	// net/http keeps so little in its buffer until the handler has returned.
	if !r.bounded && r.Body.Len()+len(piece) > 1024 {
		r.unbounded++
	}
	return r.ResponseRecorder.Write(piece)
}

func (r *deadlineRecorder) WriteString(text string) (int, error) { return r.Write([]byte(text)) }

func TestNoResponseWaitsForEverForACallerWithNoToken(t *testing.T) {
	w := newWorld(t, time.Minute, func(o *Options) { o.Console = console.Handler() })
	for path, status := range map[string]int{
		"/": http.StatusOK, "/form.js": http.StatusOK, "/openapi.yaml": http.StatusOK, "/healthz": http.StatusOK,
		"/nothing": http.StatusNotFound, "/v1/alarms": http.StatusUnauthorized, "/a/../b": http.StatusTemporaryRedirect,
	} {
		r := &deadlineRecorder{ResponseRecorder: httptest.NewRecorder()}
		w.servers[0].ServeHTTP(r, httptest.NewRequest(http.MethodGet, path, nil))
		if r.Code != status || r.Body.Len() == 0 || !r.bounded || r.unbounded > 0 {
			t.Errorf("%s gives %d with %d bytes; %d writes have no deadline, and the last has one: %v", path, r.Code, r.Body.Len(), r.unbounded, r.bounded)
		}
	}
}

func TestTheOperatorLogIsInDoubtOnlyWhileTwoThatCanConfirmARevisionAreSilent(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	for _, step := range []struct {
		killed []int
		want   []int
	}{{[]int{1}, nil}, {[]int{1, 2}, nil}, {[]int{1, 3}, nil}, {[]int{2, 3}, []int{4}}, {nil, nil}} {
		for control := 1; control < len(w.killed); control++ {
			if w.killed[control].Store(false); slices.Contains(step.killed, control) {
				w.kill(control)
			}
			w.servers[0].peers.Check(t.Context(), control)
		}
		w.eventually(fmt.Sprint("the log may lack ", step.want), func() bool {
			return slices.Equal(must(w.client(0).Actions(t.Context(), 3, 4)).Unreachable, step.want) && w.servers[0].mayLackRevisions(t.Context(), step.killed) == (step.want != nil)
		})
	}
}

func TestTheOperatorLogIsInDoubtWhileOneProcessIsSilentAndAnotherShardsHasANewDisk(t *testing.T) {
	t.Parallel()
	w := newWorldOf(t, 4, settled) // with no replicas, any two processes confirm a revision
	expect := func(when string, want ...int) {
		t.Helper()
		for _, asked := range []int{0, 2} {
			w.eventually(fmt.Sprint(when, ", control ", asked, " may lack ", want), func() bool {
				for _, other := range w.servers[asked].peers.Others() {
					w.servers[asked].peers.Check(t.Context(), other)
				}
				return w.servers[2].unready() == nil && len(w.servers[2].presentDoubts()) == 0 &&
					slices.Equal(must(w.client(asked).Actions(t.Context(), 3, 4)).Unreachable, want) && w.servers[asked].mayLackRevisions(t.Context(), []int{1}) == (len(want) > 1)
			})
		}
	}
	restart := func() {
		done := make(chan struct{})
		w.later(func() { w.restart(2); close(done) })
		<-done
	}
	if !w.servers[0].mayLackRevisions(t.Context(), []int{1, 2}) {
		t.Error("two shards' processes are silent, and the revisions are not in doubt")
	}
	w.kill(1)
	restart()
	expect("after a restart", 3)
	w.disks[2] = w.disk(func(pending uint64) { w.controls[2].Synced(w.now(), pending) })
	restart()
	expect("after a wipe", 3, 4)
	for _, other := range w.servers[2].peers.Others() {
		inBackground(t, func(ctx context.Context) { w.servers[2].watch.Follow(ctx, other) })
	}
	w.killed[1].Store(false)
	w.eventually("it has met them all", func() bool { return !w.controls[2].MayHaveLostRevisions() })
	w.kill(1)
	expect("once the other has been back", 3)
}

func TestRevisionsAreInDoubtWhileAReplicaIsSilentAndItsTwinHasANewDisk(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	w.kill(3)
	for _, wiped := range []bool{false, true} {
		done := make(chan struct{})
		w.later(func() {
			if wiped {
				w.disks[2] = w.disk(func(pending uint64) { w.controls[2].Synced(w.now(), pending) })
			}
			w.restart(2)
			close(done)
		})
		<-done
		for _, asked := range []int{0, 2} {
			w.eventually(fmt.Sprint("control ", asked, " doubts the revisions: ", wiped), func() bool {
				for _, other := range w.servers[asked].peers.Others() {
					w.servers[asked].peers.Check(t.Context(), other)
				}
				return w.servers[2].unready() == nil && w.servers[asked].mayLackRevisions(t.Context(), []int{3}) == wiped
			})
		}
	}
}

func TestAProcessThatIsNotReadyMayHaveANewDisk(t *testing.T) {
	t.Parallel()
	w := newWorldOf(t, 4, settled) // with no replicas, any two processes confirm a revision
	w.kill(1)
	w.skew[2].Store(int64(time.Hour))
	w.eventually("the operator log may lack what the two confirmed", func() bool {
		for _, other := range w.servers[0].peers.Others() {
			w.servers[0].peers.Check(t.Context(), other)
		}
		return w.servers[0].peers.States.All()[2].State == api.ControlNotReady && slices.Equal(must(w.client(0).Actions(t.Context(), 3, 4)).Unreachable, []int{3, 4})
	})
}
