package bench

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/check"
)

func TestADeskPutsOffWhatItCannotTakeAndAnAlarmThatItNeverHearsOfIsInfinitelyLate(t *testing.T) {
	all, err := openDesks(api.Districts{{Name: "North"}, {Name: "South"}})
	if err != nil {
		t.Fatal(err)
	}
	all.opened = all.opened.Add(-2 * time.Hour)
	defer all.server.Close()
	all.byName["North"].allowance.SetLimit(0)
	for _, id := range []string{"a", "a", "b"} {
		body, _ := json.Marshal(api.Notice{ID: id, Event: api.Opened, Alarm: api.Alarm{ID: id, Kind: api.Danger, Severity: api.Severity{Level: api.LevelAction}}})
		all.server.Handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, all.urls["North"], bytes.NewReader(body)))
	}
	met := api.Time(time.Now().Add(-time.Hour).UnixMilli())
	p := all.sum([]check.FirstAlarm{
		{ID: "a", District: "North", Level: api.LevelWarning, Met: met, Raised: met}, {ID: "a", District: "North", Level: api.LevelAction, Met: met, Raised: met},
		{ID: "b", District: "North", Level: api.LevelAction, Met: met, Raised: met},
	}, time.Now())
	if p.Events != 1 || p.Posts != 2 || p.PutOff != 1 || p.MostPosts != 2 || p.MostCalls != 1 ||
		p.RuleToWarning.Quantile(1) == check.Infinite || p.RuleToAction.Quantile(0.5) == check.Infinite || p.RuleToAction.Quantile(1) != check.Infinite {
		t.Error(p)
	}
}
