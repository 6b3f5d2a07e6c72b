package httpapi

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/instrument"
)

func (s *Server) instruments() *instrument.Catalog { return s.shelf.Of(s.Revisions.State()) }

func (s *Server) applyInstruments(c *call) error {
	var change api.InstrumentsChange
	taken, err := s.readRevision(c, maxRevisions, &change)
	if err != nil {
		return err
	}
	if change.Instruments == nil {
		return problem(http.StatusBadRequest, "instruments is missing: give a list, which may be []")
	}
	edit, unlisted, err := s.editFor(c, &change, taken.Stamp())
	if err != nil {
		return err
	}
	applied, catalog := api.InstrumentsApplied{Added: []string{}, Changed: []string{}, Removed: append([]string{}, edit.Remove...), Unlisted: unlisted}, s.instruments()
	for _, in := range edit.Declare {
		if catalog.Named(in.Name) == nil {
			applied.Added = append(applied.Added, in.Name)
		} else {
			applied.Changed = append(applied.Changed, in.Name)
		}
	}
	action, err := c.newAction(taken, change.Note, api.VerbInstruments, subjectOf(&applied))
	if err != nil {
		return err
	}
	log := s.Revisions.State().Actions
	first := slices.IndexFunc(log, func(a api.Action) bool {
		return a.What == action.What && a.By == action.By && a.RequestID != "" && a.RequestID == action.RequestID
	})
	switch changes := len(edit.Declare)+len(edit.Remove) > 0; {
	case first >= 0 && changes:
		return problem(http.StatusConflict, "this request_id was carried out at %v, and the instruments are now other than these: look at them, and give a new request_id to change them", log[first].At)
	case first >= 0:
		applied.Applied = &log[first]
	case changes:
		if err := s.commit(c, &action, edit.Change()); err != nil {
			return err
		}
		applied.Applied = &action
	}
	applied.Reach, err = s.publishToStorage(c) // with nothing to change too, since an earlier try may be on one disk only
	if err := cmp.Or(s.checkHonoured(c, action), err); err != nil {
		return err
	}
	return c.writeJSON(http.StatusOK, &applied)
}

// editFor checks a request against the instruments in force, and against its token's district.
func (s *Server) editFor(c *call, change *api.InstrumentsChange, now api.Time) (edit instrument.Edit, unlisted int, err error) {
	inForce, district := s.Plan.InForce(), c.district
	if change.District != "" {
		if district, err = inForce.DistrictNamed(change.District); err != nil {
			return edit, 0, badRequest(err)
		}
	}
	if err := s.refuseOutside(c.by, inForce.SubregionsOf(district)...); err != nil {
		return edit, 0, err
	}
	within := func(subregion int) bool { return district.None() || inForce.DistrictOf(subregion) == district }
	if edit, unlisted, err = s.instruments().Edit(s.Plan, change.Instruments, within, change.Prune, now); err != nil {
		return edit, 0, problem(http.StatusBadRequest, "%v. Nothing was changed", err)
	}
	for _, in := range change.Instruments {
		if subregion := instrument.SubregionAt(s.Plan, *in.KM); !within(subregion) {
			outside := problem(http.StatusBadRequest, "instrument %s lies in subregion %d, outside district %s. Nothing was changed", in.Name, subregion, district.Name)
			return edit, 0, cmp.Or[error](s.refuseOutside(c.by, subregion), outside)
		}
	}
	return edit, unlisted, nil
}

// subjectOf says in the operator log what was done, with the first few names.
func subjectOf(applied *api.InstrumentsApplied) string {
	const named = 3
	var parts []string
	for i, names := range [][]string{applied.Added, applied.Changed, applied.Removed} {
		part := [...]string{"added ", "changed ", "removed "}[i] + strings.Join(names[:min(named, len(names))], ", ")
		if len(names) > named {
			part += fmt.Sprintf(" and %d more", len(names)-named)
		}
		if len(names) > 0 {
			parts = append(parts, part)
		}
	}
	return "instruments: " + strings.Join(parts, "; ")
}

// instrumentSchedules tells whoever posts what the named instruments owe, and in which unit.
func (s *Server) instrumentSchedules(c *call) error {
	params, err := c.only("names")
	if err != nil {
		return err
	}
	q, err := api.ParseInstrumentQuery(params)
	if err != nil || q.Names == nil {
		return problem(http.StatusBadRequest, "names is missing: name the instruments, with commas between")
	}
	chosen, err := s.chooseInstruments(q)
	if err != nil {
		return err
	}
	return c.writeJSON(http.StatusOK, &api.InstrumentSchedules{Instruments: chosen})
}
