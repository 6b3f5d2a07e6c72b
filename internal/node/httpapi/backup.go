package httpapi

import (
	"archive/tar"
	"net/http"
	"os"

	"example.com/levee/api"
	"example.com/levee/internal/node/query"
)

// backup sends a copy of this process's store. That holds every log of its
// shard, so nothing is needed from the storage nodes but a fresh reply.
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

	owned, read := s.Plan.Owned(s.Index), make(chan struct{})
	pending := s.Node.Begin(s.Now(), query.Query{Subregions: api.Span(owned.First, owned.Last)}, func() { close(read) })
	s.Wake()
	select {
	case <-read:
	case <-c.Context().Done():
		return c.Context().Err()
	}
	dir, err := s.CopyStore()
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	c.header().Set(api.UnsureHeader, api.Subregions(pending.Unsure()).String())
	c.begin(http.StatusOK, "application/x-tar")
	archive := tar.NewWriter(bodyWriter{c})
	if err := archive.AddFS(os.DirFS(dir)); err != nil {
		return err
	}
	return archive.Close()
}

type bodyWriter struct{ *call }

func (w bodyWriter) Write(piece []byte) (int, error) { return len(piece), w.send(piece) }
