package sim

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
)

func TestAQueryWhoseProcessDiesIsAskedAnewOfAnother(t *testing.T) {
	t.Parallel()
	s := twoSites(t, "20", "{what: kill, who: control 0, at: 30s}")
	if err := s.RunUntil(t.Context(), 30*time.Second-time.Microsecond); err != nil {
		t.Fatal(err)
	}
	var got []*loadgen.Exchange
	s.askAt(s.controls[0], loadgen.Query{Query: api.Query{Kind: "pressure", Last: time.Minute}}, func(x *loadgen.Exchange) { got = append(got, x) })
	watchUntil(t, s, 35*time.Second, func() {})
	if len(got) != 1 || got[0].Answer == nil || *got[0].Server != 1 {
		t.Errorf("want one answer, all of it control 1's: %+v", got)
	}
}
