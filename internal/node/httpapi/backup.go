package httpapi

import (
	"archive/tar"
	"context"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/control"
	"example.com/levee/internal/node/query"
	"example.com/levee/internal/platform/files"
)

const (
	// backupPatience is well within the time for which a client waits for the first byte.
	backupPatience = 8 * time.Second
	backupPause    = 250 * time.Millisecond
)

// backup sends a copy of this process's store, and its revisions. The store holds every
// log of its shard, so nothing is needed from the storage nodes but a fresh reply.
func (s *Server) backup(c *call) error {
	if _, err := c.only(); err != nil {
		return err
	}
	switch {
	case s.CopyStore == nil:
		return problem(http.StatusNotImplemented, "this process's store is not on a disk")
	case !s.Node.Ready():
		return s.notReady()
	case !s.backingUp.TryLock():
		return problem(http.StatusServiceUnavailable, "control %d is sending another backup", s.Index)
	}
	defer s.backingUp.Unlock()

	s.Node.BeginBackup(s.Now())
	unreached := s.revisionSync.withAll(c.Context())
	pending, err := s.catchUpForBackup(c.Context())
	if err != nil {
		return err
	}
	unsure := slices.Sorted(slices.Values(append(pending.Unsure(), pending.Unlevel()...)))
	if owned := s.Plan.Owned(s.Index); s.mayLackRevisions(unreached) {
		unsure = api.Span(owned.First, owned.Last)
	}
	s.Node.Checkpoint()
	dir, err := s.CopyStore()
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	if known := s.Node.Revisions.State().Signed(); len(known) > 0 { // after the store, which may have batches under a new key
		if err := files.WriteJSON(filepath.Join(dir, api.BackupRevisions), api.Revisions{Revisions: known}); err != nil {
			return err
		}
	}
	c.header().Set(api.ShardHeader, strconv.Itoa(s.shard))
	c.header().Set(api.UnsureHeader, api.Subregions(unsure).String())
	c.begin(http.StatusOK, "application/x-tar")
	archive := tar.NewWriter(bodyWriter{c})
	if err := archive.AddFS(os.DirFS(dir)); err != nil {
		return err
	}
	return archive.Close()
}

// mayLackRevisions reports whether a change may have been confirmed on just two control disks, of which each is unreached or has since been replaced.
func (s *Server) mayLackRevisions(unreached []int) bool {
	if len(unreached) != 1 {
		return len(unreached) > 1
	}
	return s.Node.MayHaveLostRevisions() || slices.ContainsFunc(s.peers.others(), func(i int) bool { return i != unreached[0] && s.peers.states.mayBeRefilled(i) })
}

// catchUpForBackup returns a query about every owned subregion that is ready. It asks again for as long as that may help.
func (s *Server) catchUpForBackup(ctx context.Context) (*control.PendingQuery, error) {
	owned := s.Plan.Owned(s.Index)
	for giveUpAt := time.Now().Add(backupPatience); ; time.Sleep(backupPause) {
		read := make(chan struct{})
		pending := s.Node.Begin(s.Now(), query.Query{Subregions: api.Span(owned.First, owned.Last)}, func() { close(read) })
		s.Wake()
		select {
		case <-read:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if err := ctx.Err(); err != nil || !pending.CatchingUp() && len(pending.Unlevel()) == 0 || time.Now().After(giveUpAt) {
			return pending, err
		}
	}
}

type bodyWriter struct{ *call }

func (w bodyWriter) Write(piece []byte) (int, error) { return len(piece), w.send(piece) }
