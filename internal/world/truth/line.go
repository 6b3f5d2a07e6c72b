package truth

import (
	"encoding/json"
	"fmt"
	"strconv"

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

// appendLine spells out the kinds that every reading has by itself, since reflection took a twentieth of a simulated field's time.
func (e *Event) appendLine(b []byte) ([]byte, error) {
	if e.Event != Produced && e.Event != Acknowledged && e.Event != Witnessed {
		text, err := json.Marshal(e.rareLine())
		return append(append(b, text...), '\n'), err
	}
	b = append(append(append(b, `{"event":"`...), e.Event...), `","sensor":`...)
	b = e.Time.Append(append(strconv.AppendInt(b, int64(e.Sensor), 10), `,"time":"`...))
	if e.Event == Produced {
		b = append(append(append(b, `","kind":"`...), e.Kind...), `","value":`...)
		b = strconv.AppendInt(append(strconv.AppendFloat(b, e.Value, 'f', -1, 64), `,"subregion":`...), int64(e.Subregion), 10)
	} else {
		b = append(e.At.Append(append(b, `","at":"`...)), '"')
	}
	switch {
	case e.Event == Produced && e.KM != 0:
		b = strconv.AppendFloat(append(b, `,"km":`...), e.KM, 'f', -1, 64)
	case e.Event == Witnessed:
		b = strconv.AppendInt(append(b, `,"by":`...), int64(e.Carrier), 10)
	}
	return append(b, "}\n"...), nil
}

func (e *Event) rareLine() *line {
	l := &line{Event: e.Event}
	switch e.Event {
	case Attacked:
		l.Sensor, l.Time, l.At, l.By = new(e.Sensor), e.Time, e.At, e.By
	default:
		l.What, l.Who, l.Subregion, l.At, l.Until = e.What, e.Who, new(e.Subregion), e.At, e.Until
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
