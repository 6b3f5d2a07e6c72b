package keys

import (
	"testing"

	"example.com/levee/internal/proto/roster"
)

func TestANoticeOfGrowthTellsOfItsBreak(t *testing.T) {
	steps := []roster.Growth{{Subregions: 3, Sensors: 9, From: 5}, {Subregions: 4, Sensors: 9, Spares: 1, Break: true, From: 7}}
	for i, signed := range (Authority{}).Notices(steps).Signed {
		if step, got, err := ReadNotice(signed); err != nil || step != i || got != steps[i] {
			t.Errorf("%+v is read as %+v: %v", steps[i], got, err)
		}
	}
}
