package segment

import (
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
)

var authority = keys.Authority{Secret: keys.Secret{1}}

func TestAnyReadingsSurviveSealing(t *testing.T) {
	public := authority.Public(roster.Span{})
	reading := rapid.Custom(func(t *rapid.T) Reading {
		slot := roster.Slot{
			Sensor: roster.SensorID(rapid.IntRange(0, roster.MaxSensors-1).Draw(t, "sensor")),
			Period: roster.Period(rapid.IntRange(0, roster.MaxPeriods-1).Draw(t, "period")),
		}
		return Reading{slot, roster.Value(rapid.Int16().Draw(t, "value")), rapid.Uint8().Draw(t, "x")}
	})
	rapid.Check(t, func(t *rapid.T) {
		s := &Segment{Interval: Interval{3, 120, 239}, Readings: rapid.SliceOf(reading).Draw(t, "readings"),
			Notes: []Note{{Band: 7, Witnesses: []roster.SensorID{4, 9}, Denial: &Denial{130, 5}}}}
		id, signed := s.Sign(authority.Signer())
		got, err := Open(signed, public)
		if err != nil || !id.Names(signed) || got.Interval != s.Interval || !slices.Equal(got.Readings, s.Readings) || !reflect.DeepEqual(got.Notes, s.Notes) {
			t.Fatalf("%+v came back as %+v: %v", s, got, err)
		}
	})
}

func TestOnlyTheAuthorityCanSeal(t *testing.T) {
	_, signed := (&Segment{Readings: Readings{{Value: 900}}}).Sign(authority.Storage(0).Signer)
	if _, err := Open(signed, authority.Public(roster.Span{})); err == nil {
		t.Error("a storage node's segment was opened")
	}
}

func TestAHolderKeepsOnlyWholeSegments(t *testing.T) {
	id, signed := (&Segment{Interval: Interval{1, 0, 9}, Readings: Readings{{Value: 900}}}).Sign(authority.Signer())
	h := NewHolder(Store{disk.NewMemory()})
	put := func(from, to int) bool {
		h.Serve(&Request{Put: &Piece{ID: id, Offset: from, Size: len(signed), Bytes: signed[from:to]}})
		return h.Serve(&Request{List: []ID{id}}).Held[0]
	}
	if put(0, 20) || put(40, len(signed)) {
		t.Fatal("a segment that lacks a piece is listed")
	}
	if put(0, 40) || !put(40, len(signed)) {
		t.Fatal("a segment is not listed exactly when it is whole")
	}
	if got := h.Serve(&Request{Get: &Piece{ID: id, Offset: 30, Size: 1 << 30}}).Bytes; !slices.Equal(got, signed[30:]) {
		t.Errorf("its end is %x", got)
	}
	if h.Expire(1, 9); !h.Has(id) {
		t.Error("it expired before its last period")
	}
	if h.Expire(1, 10); h.Has(id) || h.Get(id) != nil {
		t.Error("it did not expire")
	}
}
