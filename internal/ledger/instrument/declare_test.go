package instrument

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// registry is a network of four subregions, an hour after the epoch.
type registry struct {
	plan  *roster.Plan
	book  *revision.Book
	shelf Shelf
}

const anHourOn = (epoch + 3600) * 1000

var authority = keys.Authority{Secret: keys.Secret{1}}

func newRegistry(t *testing.T) *registry {
	plan, err := roster.NewPlan(roster.DefaultConfig(1.8e18, 4))
	if err != nil {
		t.Fatal(err)
	}
	return &registry{plan: plan, book: revision.NewBook(revision.Signers{Authority: authority.Key()})}
}

func (r *registry) catalog() *Catalog { return r.shelf.Of(r.book.State()) }

func (r *registry) apply(prune bool, list ...api.Instrument) (Edit, error) {
	edit, _, err := r.catalog().Edit(r.plan, list, func(int) bool { return true }, prune, anHourOn)
	if err == nil {
		err = r.book.Revise(authority.Signer(), &api.Action{At: anHourOn, What: api.VerbInstruments}, edit.Change())
	}
	return edit, err
}

func TestADeclarationGetsItsDefaultsAndARepeatChangesNothing(t *testing.T) {
	r, in := newRegistry(t), api.Instrument{Name: "urn:dev:ow/1", Quantity: "level", Unit: "m", KM: new(1.5), Interval: api.Duration(15 * time.Minute)}
	if _, err := r.apply(false, in, *gauge(time.Minute, 0)); err != nil {
		t.Fatal(err)
	}
	if d := r.catalog().Named(in.Name); d.Subregion != 3 || *d.Delay != 2*in.Interval || d.From != anHourOn+900_000 || len(r.catalog().In(3)) != 1 {
		t.Errorf("it is declared as %+v", d)
	}
	if edit, err := r.apply(false, in); err != nil || len(edit.Declare)+len(edit.Remove) > 0 || len(r.catalog().All) != 2 {
		t.Errorf("a repeat made %+v, %v", edit, err)
	}
	if edit, err := r.apply(true, in); err != nil || !slices.Equal(edit.Remove, []string{"river"}) || r.catalog().Named("river") != nil {
		t.Errorf("pruning made %+v, %v", edit, err)
	}
}

func TestABadDeclarationIsRefusedWithItsCause(t *testing.T) {
	r := newRegistry(t)
	if _, err := r.apply(false, *gauge(time.Minute, 0)); err != nil {
		t.Fatal(err)
	}
	for cause, spoil := range map[string]func(*api.Instrument){
		"is no name":              func(in *api.Instrument) { in.Name = "a,b" },
		"quantity is missing":     func(in *api.Instrument) { in.Quantity = "" },
		"for a formula":           func(in *api.Instrument) { in.Quantity = "=1+1" },
		"km is missing":           func(in *api.Instrument) { in.KM = nil },
		"runs from 0 to 2":        func(in *api.Instrument) { in.KM = new(2.1) },
		"use a minute to a year":  func(in *api.Instrument) { in.Interval /= 2 },
		"use 0s to two years":     func(in *api.Instrument) { *in.Delay = -1 },
		"must be a number":        func(in *api.Instrument) { in.Above = new(math.NaN()) },
		"every value is above":    func(in *api.Instrument) { in.Above, in.Below = new(1.0), new(2.0) },
		"must lie between from":   func(in *api.Instrument) { in.Until = in.From - 1 },
		"its unit cannot change":  func(in *api.Instrument) { in.Unit = "ft" },
		"cannot move to 1":        func(in *api.Instrument) { in.KM = new(0.5) },
		"interval cannot change":  func(in *api.Instrument) { in.Interval *= 2 },
		"from can only move back": func(in *api.Instrument) { in.From += 60_000 },
		"by whole intervals":      func(in *api.Instrument) { in.From -= 1000 },
		"would excuse readings":   func(in *api.Instrument) { in.Until = anHourOn - 60_000 },
	} {
		in := gauge(time.Minute, 0)
		spoil(in)
		if _, err := r.apply(false, *in); !strings.Contains(fmt.Sprint(err), cause) {
			t.Errorf("want %q, got %v", cause, err)
		}
	}
	in := gauge(time.Minute, time.Hour)
	in.From, in.Until, in.KM, in.Above = in.From-600_000, anHourOn, new(0.4), new(3.0)
	if _, err := r.apply(false, *in); err != nil {
		t.Errorf("a change that leaves the past alone: %v", err)
	}
	many := make([]api.Instrument, api.MaxInstruments)
	for i := range many {
		many[i] = *in
		many[i].Name = fmt.Sprint("well-", i)
	}
	if _, err := r.apply(false, many...); !strings.Contains(fmt.Sprint(err), "the limit is 10000") {
		t.Errorf("one too many: %v", err)
	}
}
