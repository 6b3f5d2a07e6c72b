package httpapi

import (
	"archive/tar"
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk/transfer"
	"example.com/levee/internal/serve/peer"
	"example.com/levee/internal/shard/control"
)

const (
	// backupPatience is well within the time for which a client waits for the first byte.
	backupPatience = 8 * time.Second
	backupPause    = 250 * time.Millisecond
)

// maxKnownPieces is the size of a request that names those of 3 TB.
const maxKnownPieces = 512 << 20

// backup sends the files of this process's store.
func (s *Server) backup(c *call) error {
	return s.sendStore(c, func(archive *tar.Writer, dir string) error { return archive.AddFS(os.DirFS(dir)) })
}

// backupPieces sends those pieces of the store that the caller lacks.
func (s *Server) backupPieces(c *call) error {
	var have api.BackupPieces
	if err := c.readJSONWithin(time.Hour, maxKnownPieces, &have); err != nil {
		return err
	}
	known, err := transfer.ParseKnown(have.Known)
	if err != nil {
		return badRequest(err)
	}
	c.permit.Exempt() // one backup is sent at a time
	return s.sendStore(c, func(archive *tar.Writer, dir string) error { return transfer.Send(archive, dir, known) })
}

// sendStore sends a copy of this process's store, and its revisions. The store holds every
// log of its shard, so nothing is needed from the storage nodes but a fresh reply.
func (s *Server) sendStore(c *call, pack func(archive *tar.Writer, dir string) error) error {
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
	keeping, cancel := context.WithTimeout(c.Context(), backupPatience+time.Second)
	defer cancel()
	lacksRevisions := s.mayLackRevisions(c.Context(), s.revisionSync.WithAll(c.Context()))
	pending, err := s.catchUpForBackup(c.Context())
	if err != nil {
		return err
	}
	unsure := slices.Sorted(slices.Values(append(pending.Unsure(), pending.Unlevel()...)))
	if owned := s.Plan.Owned(s.Index); !s.keeper.CatchUp(keeping, s.loggedActions()) || lacksRevisions {
		unsure = api.Span(owned.First, owned.Last)
	}
	s.Node.Checkpoint()
	dir, err := s.CopyStore()
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	known := s.Node.Revisions.State().Signed() // after the store, which may have batches under a new key
	c.header().Set(api.ShardHeader, strconv.Itoa(s.shard))
	c.header().Set(api.UnsureHeader, api.Subregions(unsure).String())
	c.begin(http.StatusOK, "application/x-tar")
	archive := tar.NewWriter(bodyWriter{c})
	if err := pack(archive, dir); err != nil {
		s.Log.Warn("a backup broke off", "error", err)
		return err
	}
	if len(known) > 0 {
		text, err := json.Marshal(api.Revisions{Revisions: known})
		if err := cmp.Or(err, transfer.AddFile(archive, api.BackupRevisions, text)); err != nil {
			return err
		}
	}
	return archive.Close()
}

// loggedActions returns those that name the kept answers. It must follow the reading of the office logs.
func (s *Server) loggedActions() (actions []api.Action) {
	entries, _ := s.Node.Entries()
	for _, a := range entries {
		actions = append(actions, *a)
	}
	return actions
}

// mayLackRevisions reports whether a change may have been confirmed on just two control disks, of which each is unreached or has since been replaced.
// It asks each partner of an unreached process, since this process knows nothing about the disks of shards that it does not watch.
func (s *Server) mayLackRevisions(ctx context.Context, unreached []int) bool {
	partnersUnreached := func(b int) bool {
		return slices.ContainsFunc(unreached, func(a int) bool { return s.Plan.ConfirmTogether(a, b) })
	}
	if slices.ContainsFunc(unreached, partnersUnreached) || partnersUnreached(s.Index) && s.Node.MayHaveLostRevisions() {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, s.peers.Patience)
	defer cancel()
	var refilled atomic.Bool
	var asking sync.WaitGroup
	for _, index := range s.peers.OthersThat(partnersUnreached) {
		asking.Go(func() {
			reply, err := s.peers.Client(index).Do(ctx, http.MethodGet, "/readyz", nil)
			if err != nil || reply.Header.Get(peer.RefilledHeader) != "" {
				refilled.Store(true)
			}
		})
	}
	asking.Wait()
	return refilled.Load()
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
