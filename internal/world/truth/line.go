package truth

import (
	"encoding/json"
	"fmt"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
)

// line is an Event as the log spells it. Numbers are pointers because zero is
// a sensor, a subregion and a value like any other.
type line struct {
	Event     string       `json:"event"`
	What      string       `json:"what,omitempty"`
	Who       message.Name `json:"who,omitempty"`
	Sensor    *int         `json:"sensor,omitempty"`
	Time      api.Time     `json:"time,omitempty"`
	Kind      string       `json:"kind,omitempty"`
	Value     *float64     `json:"value,omitempty"`
	Subregion *int         `json:"subregion,omitempty"`
	KM        float64      `json:"km,omitempty"`
	At        api.Time     `json:"at,omitempty"`
	Until     api.Time     `json:"until,omitempty"`
	Seat      int          `json:"seat,omitempty"`
	By        any          `json:"by,omitempty"`
}

func (e *Event) line() *line {
	l := &line{Event: e.Event}
	switch e.Event {
	case Produced:
		l.Sensor, l.Time, l.Kind, l.Value, l.Subregion = &e.Sensor, e.Time, e.Kind, &e.Value, &e.Subregion
		l.KM = e.KM
	case Acknowledged:
		l.Sensor, l.Time, l.At = &e.Sensor, e.Time, e.At
	case Witnessed:
		l.Sensor, l.Time, l.At, l.By = &e.Sensor, e.Time, e.At, e.Carrier
	case Attacked:
		l.Sensor, l.Time, l.At, l.By = &e.Sensor, e.Time, e.At, e.By
	default:
		l.What, l.Who, l.Subregion, l.At, l.Until = e.What, e.Who, &e.Subregion, e.At, e.Until
		l.Seat = e.Seat
	}
	return l
}

func parse(text []byte) (Event, error) {
	var e Event
	l := line{Sensor: &e.Sensor, Value: &e.Value, Subregion: &e.Subregion}
	if err := json.Unmarshal(text, &l); err != nil {
		return e, err
	}
	e.Event, e.What, e.Who, e.Time, e.Kind, e.At, e.Until = l.Event, l.What, l.Who, l.Time, l.Kind, l.At, l.Until
	e.KM, e.Seat = l.KM, l.Seat
	switch by := l.By.(type) {
	case float64:
		e.Carrier = int(by)
	case string:
		e.By = message.Name(by)
	}
	if e.Event == "" || e.When() == 0 {
		return e, fmt.Errorf("no event or no time in %.80q", text)
	}
	return e, nil
}
