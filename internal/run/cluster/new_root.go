package cluster

import (
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/proto/revision"
)

// serveNewRoot adds the calls of `levee replace-root`. mayReplace says whether a caller may give the machine another root.
func (c *Cluster) serveNewRoot(mux *http.ServeMux, mayReplace func(*http.Request) bool) {
	guarded := func(handle func(http.ResponseWriter, *http.Request) error) http.HandlerFunc {
		return c.answerRoot(func(w http.ResponseWriter, r *http.Request) error {
			if !mayReplace(r) {
				return errors.New("only the master key may replace the root")
			}
			return handle(w, r)
		})
	}
	mux.HandleFunc("POST "+deploy.KnownPath, c.answerRoot(c.giveKnown))
	mux.HandleFunc("POST "+deploy.RestartPath, guarded(c.restartForNewShare))
	if c.options.Host != "" {
		mux.HandleFunc("POST "+deploy.NewSharePath, guarded(c.takeNewShare))
	}
}

func (c *Cluster) giveKnown(w http.ResponseWriter, r *http.Request) error {
	var have []revision.ID
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxUpdate)).Decode(&have); err != nil {
		return err
	}
	known, err := c.Directory().Known(have)
	if err != nil {
		return err
	}
	return json.NewEncoder(w).Encode(known)
}

// takeNewShare and restartForNewShare take no lock that a call of the old root can hold.
func (c *Cluster) takeNewShare(w http.ResponseWriter, r *http.Request) error {
	var share deploy.NewShare
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxUpdate)).Decode(&share); err != nil {
		return err
	}
	c.savingShare.Lock()
	defer c.savingShare.Unlock()
	if err := c.Directory().SaveNewShare(share); err != nil {
		return err
	}
	return json.NewEncoder(w).Encode(c.runningProcesses())
}

// restartForNewShare has this program take over from itself, as in an upgrade. So the sensors
// keep their readings, and no connection that the old root has opened is left.
func (c *Cluster) restartForNewShare(w http.ResponseWriter, _ *http.Request) error {
	s, waits := c.options.Succession, c.Directory().HasNewShare()
	if waits && (s == nil || runningProgram == "") {
		return errors.New("it cannot restart by itself, and takes its new keys when 'levee up' is next started")
	}
	if waits && s.ordered.CompareAndSwap(nil, &successor{path: runningProgram}) {
		c.notify("restarting, since the root has been replaced")
		time.AfterFunc(lastCalls, s.stop)
	}
	return json.NewEncoder(w).Encode(waits)
}
