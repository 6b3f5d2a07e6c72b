package signedlog

import (
	"slices"
	"testing"

	"example.com/levee/internal/proto/roster"
)

func TestAnAbridgedStatementOpensOnlyAsItWasSigned(t *testing.T) {
	rows := Rows{{roster.Slot{Sensor: 201}, -900}, {roster.Slot{Sensor: 201, Period: 1}, 5}}
	for name, spoil := range map[string]func(*Statement, *Abridged){
		"nothing":            func(*Statement, *Abridged) {},
		"a row":              func(s *Statement, _ *Abridged) { s.Rows = rows[1:] },
		"the inquiry":        func(s *Statement, _ *Abridged) { s.Inquiry.ID++ },
		"the node":           func(s *Statement, _ *Abridged) { s.Node++ },
		"the chain":          func(_ *Statement, a *Abridged) { a.Incarnation++ },
		"the horizon":        func(_ *Statement, a *Abridged) { a.Horizon++ },
		"no signature":       func(_ *Statement, a *Abridged) { a.Signature = nil },
		"a longer signature": func(_ *Statement, a *Abridged) { a.Signature = slices.Repeat(a.Signature, 2) },
	} {
		s := &Statement{Node: 1, Incarnation: 9, Horizon: 3, Inquiry: everything(nil), Rows: rows}
		signed := s.Sign(primary)
		a := s.Abridge(signed)
		spoil(s, a)
		restored := a.Restore(s.Node, &s.Inquiry, s.Rows)
		if _, err := OpenStatement(restored, public); (err == nil) != (name == "nothing") || err == nil && !slices.Equal(restored, signed) {
			t.Errorf("with %s changed: %v", name, err)
		}
	}
	if Rows(nil).Digest() == 0 || rows.Digest() == rows[1:].Digest() {
		t.Error("a digest is 0, or stands for other rows too")
	}
}
