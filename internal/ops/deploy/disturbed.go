package deploy

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
)

// A change that is given again finds the subregions that it has broken not up to begin with. So what it has disturbed is kept
// until it ends: in its own directory, and on the machines that take calls, for an operator who has another copy of that.

const disturbedFile = "disturbed.json"

// Disturbed is what an unfinished change of machines has done so far.
type Disturbed struct {
	// Processes have been moved or restarted. Subregions need those, and were up before.
	Processes  []message.Addr
	Subregions []int
	// Lacking are links that were missing before either end was disturbed, so the change is not to blame for them.
	Lacking []Link `json:",omitempty"`
	// HandOvers are the moves whose old machines have yet to hand over what came after the copy.
	HandOvers []Move `json:",omitempty"`
	// Era is the root's, in a record that is sent to a machine.
	Era revision.Era `json:",omitempty"`
}

// TakeDisturbed replaces a machine's record, unless the new one comes from the other side of a restore.
func (d *Directory) TakeDisturbed(record Disturbed) error {
	if record.Era != d.KnownEra() {
		return ErrOtherEra
	}
	return record.Write(d.Path)
}

// ReadDisturbed returns the record in a folder, which is empty if there is none.
func ReadDisturbed(dir string) (d Disturbed, _ error) {
	if err := files.ReadJSON(filepath.Join(dir, disturbedFile), &d); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return d, fmt.Errorf("%w. Delete it, and check 'levee status' yourself once the change is done", err)
	}
	return d, nil
}

// Write replaces the record in a folder.
func (d Disturbed) Write(dir string) error {
	path := filepath.Join(dir, disturbedFile)
	if len(d.Processes)+len(d.Subregions) > 0 {
		text, _ := json.Marshal(d) // names and numbers always encode
		return files.Write(path, text)
	}
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (d *Disturbed) add(other Disturbed) {
	d.Processes = append(d.Processes, other.Processes...)
	slices.SortFunc(d.Processes, func(a, b message.Addr) int { return cmp.Or(cmp.Compare(a.Role, b.Role), a.Index-b.Index) })
	d.Processes = slices.Compact(d.Processes)
	d.Subregions = slices.Compact(slices.Sorted(slices.Values(append(d.Subregions, other.Subregions...))))
	d.Lacking = append(d.Lacking, other.Lacking...)
	slices.SortFunc(d.Lacking, func(a, b Link) int { return cmp.Or(a.Control-b.Control, a.Storage-b.Storage) })
	d.Lacking = slices.Compact(d.Lacking)
	for _, m := range other.HandOvers {
		if !slices.Contains(d.HandOvers, m) {
			d.HandOvers = append(d.HandOvers, m)
		}
	}
}

// keepDisturbed writes the change's own record.
func (c *HostChange) keepDisturbed() error {
	return c.serving.disturbed.Write(filepath.Join(c.Dir, applyLockDir))
}

// learnDisturbed adds the machines' records to the change's own.
func (c *HostChange) learnDisturbed(ctx context.Context, w shareWriter) {
	c.callKeepers(ctx, w, http.MethodGet, nil, func(reply io.Reader) {
		if theirs := new(Disturbed); json.NewDecoder(reply).Decode(theirs) == nil {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.serving.disturbed.add(*theirs)
		}
	})
}

// spreadDisturbed replaces every record with the change's own.
func (c *HostChange) spreadDisturbed(ctx context.Context, w shareWriter) error {
	record := c.serving.disturbed
	record.Era = w.issuer.book.State().Era
	text, _ := json.Marshal(record) // names and numbers always encode
	c.callKeepers(ctx, w, http.MethodPut, text, func(io.Reader) {})
	return c.keepDisturbed()
}

// callKeepers passes over a machine that fails, or whose release keeps no record: a change may be meant to replace it.
func (c *HostChange) callKeepers(ctx context.Context, w shareWriter, method string, body []byte, read func(io.Reader)) {
	ctx, cancel := context.WithTimeout(ctx, cutTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, h := range slices.DeleteFunc(c.answering(w.Hosts()), Host.onlyDials) {
		calls.Go(func() {
			machine, err := c.remote(w, h)
			if err != nil {
				return
			}
			if reply, err := machine.call(ctx, method, "/disturbed", bytes.NewReader(body)); err == nil {
				read(reply)
				_ = reply.Close()
			}
		})
	}
	calls.Wait()
}
