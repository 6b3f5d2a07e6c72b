package cluster

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/world/scenario"
)

func TestASupervisorTakesNoRecordOfAnUnfinishedChangeFromAnotherEra(t *testing.T) {
	sc := scenario.Default()
	if err := sc.Resize(2); err != nil {
		t.Fatal(err)
	}
	d, err := Create(t.TempDir(), sc, deploy.Options{})
	if err != nil {
		t.Fatal(err)
	}
	c := new(Cluster)
	c.dir.Store(d)
	put := func(record string) error {
		return c.takeDisturbed(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/disturbed", strings.NewReader(record)))
	}
	own, other := put(`{"Subregions":[1]}`), put(`{"Subregions":[0],"Era":7}`)
	if kept, _ := deploy.ReadDisturbed(d.Path); own != nil || !errors.Is(other, deploy.ErrOtherEra) || !slices.Equal(kept.Subregions, []int{1}) {
		t.Errorf("it keeps %+v, after %v and %v", kept, own, other)
	}
}
