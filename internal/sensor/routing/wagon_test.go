package routing

import (
	"testing"

	"example.com/levee/internal/proto/report"
)

func TestAStampIsOverTheWholeNumberOfItsTrain(t *testing.T) {
	for bit := range 40 {
		if (Train{Number: 1 << bit}).Stamped(report.Carried{}) == (Train{}).Stamped(report.Carried{}) {
			t.Errorf("a stamp is good again after 2^%d trains", bit)
		}
	}
}
