package ledger_test

import (
	"fmt"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// A query's watermark is fixed before its probes go out. Their replies can only confirm it, unless they end a sensor's excuse.
func TestKnownIssueTheWatermarkPassesASlotOfARetiredSensorThatIsThenHeard(t *testing.T) {
	a := accountOf(t, sealingPlan(t))
	a.enter(reading(a.id, 0, 2, 1))
	a.Obey(ledger.Order{Sensor: a.id, Verb: ledger.Retire, At: 1, First: 1})
	q := query.Query{Kind: a.plan.Kind(a.id), Values: roster.AllValues, To: a.at(a.id, 1), Watermark: a.plan.Start,
		Filter: query.Filter{Sensors: api.SensorSet{{int(a.id), int(a.id)}}}}
	q.Watermark = a.AccountedFor(&q, q.To, 2)

	a.enter(a.digest(reading(a.id, 1, 2, 1), a.id+2))
	answer := new(api.Answer)
	a.AppendPart(answer, q, 2, ledger.Standing{})
	var found string
	if len(answer.Gaps) > 0 {
		found = fmt.Sprintf("moving the watermark has added %+v", answer.Gaps)
	}
	known.Issue(t, found)
}

// So too if they prove that the primary has withheld a reading.
func TestKnownIssueTheWatermarkPassesAReadingThatIsThenProvenWithheld(t *testing.T) {
	a := accountOf(t, sealingPlan(t))
	hidden := reading(a.id, 0, 2, 1)
	a.enter(hidden)
	q := query.Query{Kind: a.plan.Kind(a.id), Values: roster.AllValues, From: a.plan.Start - 1, To: a.at(a.id, 0), Watermark: a.plan.Start - 1,
		Filter: query.Filter{Sensors: api.SensorSet{{int(a.id), int(a.id)}}}}
	q.Watermark = a.AccountedFor(&q, q.To, 2)

	a.Withhold(&hidden.Header, signedlog.Head{Seq: 1})
	answer := new(api.Answer)
	a.AppendPart(answer, q, 2, ledger.Standing{})
	if len(answer.Readings) != 1 {
		t.Errorf("the rows are %+v", answer.Readings)
	}
	known.IssueIf(t, len(answer.Gaps) > 0, "moving the watermark has added a withheld gap")
}
