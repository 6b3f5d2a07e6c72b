package daemon

import (
	"bufio"
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/control"
)

// A control process with an empty store first tries to copy a replica's. It does so before it opens its node,
// so it has confirmed nothing on the store that it gives up. After any failure it starts empty, and reads the logs.

const (
	// distrustFor is how long after a copy that proves damaged no other is made. The damage may be the replica's.
	distrustFor = time.Hour
	copyBuffer  = 256 << 10
)

// copyHeader goes ahead of the packed store.
type copyHeader struct {
	Size int64
	// Revisions are all that the sender had once the store was copied. Its batches may be under a key or a plan that those brought.
	Revisions []revision.Signed
}

// replicas returns the shard's other control processes.
func (d *Control) replicas() []message.Addr {
	plan, self := d.process.Plan, d.process.Index
	return slices.DeleteFunc(message.Controls(plan.ReplicasOf(plan.Serves(self))), func(who message.Addr) bool { return who.Index == self })
}

func (d *Control) offersStore(to message.Addr) bool {
	select {
	case <-d.started:
		return slices.Contains(d.replicas(), to) && d.node.MayBeCopied()
	default:
		return false
	}
}

// sendStore never takes the node's lock.
func (d *Control) sendStore(to *transport.Bulk) {
	paced := newWindowWriter(to)
	w := bufio.NewWriterSize(paced, copyBuffer)
	err := d.disk.Export(func(archive io.Reader, size int64) error {
		if err := gob.NewEncoder(w).Encode(copyHeader{size, d.node.Revisions.State().Signed()}); err != nil {
			return err
		}
		_, err := w.ReadFrom(archive)
		return errors.Join(err, w.Flush())
	})
	if err != nil {
		d.process.Log.Warn("could not send a copy of the store", "to", to.Peer.String(), "error", err)
		return
	}
	paced.linger()
	d.process.Log.Info("sent a copy of the store", "to", to.Peer.String())
}

// openStore sets d.disk, and reports whether that has just been copied.
func (d *Control) openStore(ctx context.Context, copying func(message.Addr, int64)) (copied bool, err error) {
	if d.disk, err = d.process.OpenDisk(d.synced); err != nil {
		return false, err
	}
	if d.disk.Get(disk.OwnerKey) != nil || d.process.Revisions == nil || len(d.replicas()) == 0 || d.process.Plan.IsStandby(d.process.Index) {
		return false, nil
	}
	began := time.Now()
	closed, err := d.copyStore(ctx, copying)
	switch plan := d.process.Plan; {
	case !closed:
		d.process.Log.Info("starting with an empty store, since no replica's could be copied", "cause", err)
		return false, nil
	case err != nil:
		return false, err
	case d.process.Revisions.State().Plan(plan) != plan:
		d.reopen()
	}
	d.process.Log.Info("copied a replica's store", "after", time.Since(began))
	d.disk, err = d.process.OpenDisk(d.synced)
	return true, err
}

// copyStore reports whether it has closed d.disk.
func (d *Control) copyStore(ctx context.Context, copying func(message.Addr, int64)) (closed bool, err error) {
	if d.disk.CopyProvedDamaged(distrustFor) {
		return false, errors.New("the last copy proved damaged")
	}
	d.links.Listen() // so that a replica which is empty too need not wait to learn it
	from, err := d.firstOffer(ctx)
	if err != nil {
		return false, err
	}
	defer func() {
		if _ = from.Close(); err != nil {
			err = fmt.Errorf("the copy from %s: %w", from.Peer, err)
		}
	}()
	defer context.AfterFunc(ctx, func() { _ = from.Close() })()

	timed := &timedReader{Bulk: from, began: time.Now()}
	r, book := bufio.NewReaderSize(&windowReader{from: timed}, copyBuffer), d.process.Revisions
	var header copyHeader
	if err := gob.NewDecoder(r).Decode(&header); err != nil {
		return false, err
	}
	if free, total := d.disk.Space(); total != 0 && free < header.Size {
		return false, fmt.Errorf("it takes %d MB, and the disk has %d MB free", header.Size/1e6, free/1e6)
	}
	if timed.size = header.Size; copying != nil {
		copying(from.Peer, header.Size)
	}
	return d.disk.Replace(r, header.Size, func(store disk.Disk) error {
		if !bytes.Equal(store.Get(disk.StampKey), d.disk.Get(disk.StampKey)) {
			return errors.New("it is of another era")
		}
		if err := book.Add(header.Revisions...); err != nil || !book.Saved(book.State()) {
			return errors.Join(errors.New("its revisions cannot be kept"), err)
		}
		control.AdoptCopy(store)
		return nil
	})
}

// firstOffer asks all the replicas at once, and so finds the nearest that is fit.
func (d *Control) firstOffer(ctx context.Context) (_ *transport.Bulk, refusals error) {
	ctx, cancel := context.WithTimeout(ctx, steady.Lapse)
	defer cancel()
	offers, failures := make(chan *transport.Bulk), make(chan error, len(d.replicas()))
	for _, replica := range d.replicas() {
		go func() {
			offer, err := d.links.DialBulk(ctx, replica)
			if err == nil {
				select {
				case offers <- offer:
					return
				case <-ctx.Done():
					err = errors.Join(ctx.Err(), offer.Close())
				}
			}
			failures <- fmt.Errorf("%s is out of reach, or has not caught up: %w", replica, err)
		}()
	}
	for range d.replicas() {
		select {
		case offer := <-offers:
			return offer, nil
		case err := <-failures:
			refusals = errors.Join(refusals, err)
		}
	}
	return nil, refusals
}

// timedReader fails once a copy comes too slowly.
type timedReader struct {
	*transport.Bulk
	began          time.Time
	size, received int64
}

func (r *timedReader) Read(p []byte) (int, error) {
	if err := r.SetReadDeadline(r.began.Add(catchup.CopyDeadline(r.size, r.received, time.Since(r.began)))); err != nil {
		return 0, err
	}
	n, err := r.Bulk.Read(p)
	if r.received += int64(n); errors.Is(err, os.ErrDeadlineExceeded) {
		err = fmt.Errorf("%s sent only %d of %d kB in %v", r.Peer, r.received/1e3, r.size/1e3, time.Since(r.began).Round(time.Second))
	}
	return n, err
}
