package client

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/serve/export"
)

func TestRowsGivesALongAnswerAsItComesAndEndsOnlyIfThatIsWhole(t *testing.T) {
	t.Parallel()
	const pieces, each = 101, 10_000
	for want, end := range map[string]func(*export.Long){
		"":                       func(l *export.Long) { _ = l.End() },
		"it is cut off: expired": func(l *export.Long) { l.CutOff(errors.New("expired")) },
		"it is cut off":          func(*export.Long) {}, // as through a proxy that hides the break
	} {
		begun := make(chan struct{})
		web := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(api.ReadingsHeader, strconv.Itoa(pieces*each))
			l, _ := export.BeginLong("arrow", &api.Answer{Label: api.Complete}, export.FlushTo(w))
			for range pieces {
				_ = l.WriteRows(make([]api.Reading, each))
				<-begun
			}
			end(l)
		}))
		c, _ := New(Config{Servers: []string{web.URL}})
		rows, err := c.Rows(t.Context(), api.Query{Kind: "pressure", Last: time.Hour})
		if close(begun); err != nil {
			t.Fatal(err)
		}
		read := 0
		for err == nil {
			var some []api.Reading
			some, err = rows.Next()
			read += len(some)
		}
		if whole := errors.Is(err, io.EOF); whole != (want == "") || !strings.Contains(err.Error(), want) || whole && read != rows.Count || rows.Answer.Label != api.Complete {
			t.Errorf("%d of %d rows and then %v, want %q", read, rows.Count, err, want)
		}
		rows.Close()
		web.Close()
	}
}
