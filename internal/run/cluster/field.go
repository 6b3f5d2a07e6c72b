package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"time"

	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/world/scenario"
)

// fieldFile lists the faults that the command line has given to the sensors of
// one process. It is kept, since a dead sensor stays dead through restarts and
// moves of the simulator.
const fieldFile = "field-faults.json"

// FieldFaults returns the faults that the process's sensors have been given,
// beyond the scenario's.
func (p *Process) FieldFaults() ([]scenario.Fault, error) { return fieldFaults(p.Directory, p.Self) }

func fieldFaults(d *deploy.Directory, who message.Addr) (faults []scenario.Fault, err error) {
	if err := files.ReadJSON(d.FileOf(who, fieldFile), &faults); !errors.Is(err, fs.ErrNotExist) {
		return faults, err
	}
	return nil, nil
}

// giveFieldFaults is for sensors that are about to move, which leaves the dead ones dead.
func (c *Cluster) giveFieldFaults(w http.ResponseWriter, r *http.Request) error {
	who, err := c.processIn(r)
	if err != nil {
		return err
	}
	faults, err := fieldFaults(c.Directory(), who)
	if err != nil {
		return err
	}
	return json.NewEncoder(w).Encode(faults)
}

// takeFieldFaults keeps them for sensors that are about to move here.
func (c *Cluster) takeFieldFaults(_ http.ResponseWriter, r *http.Request) error {
	var faults []scenario.Fault
	who, err := c.processIn(r)
	if err := errors.Join(err, json.NewDecoder(io.LimitReader(r.Body, maxUpdate)).Decode(&faults)); err != nil || faults == nil {
		return err
	}
	return files.WriteJSON(c.Directory().FileOf(who, fieldFile), faults)
}

// strikeSensors gives a fault in the field to the process that runs its victims.
// One that is stopped or paused finds it when it next runs. The caller holds m.mu.
func (c *Cluster) strikeSensors(ctx context.Context, m *member, f scenario.Fault) error {
	faults, err := fieldFaults(c.Directory(), m.who)
	if err != nil {
		return err
	}
	f.At = time.Since(c.Present().UTC())
	if err := files.WriteJSON(c.Directory().FileOf(m.who, fieldFile), append(faults, f)); err != nil {
		return err
	}
	if !m.child.running() {
		return nil
	}
	if m.faults.Paused() {
		m.child.tell(order{Field: &f})
		return nil
	}
	return m.give(ctx, order{Field: &f})
}
