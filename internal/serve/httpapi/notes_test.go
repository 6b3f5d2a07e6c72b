package httpapi

import (
	"encoding/json"
	"strconv"
	"testing"

	"example.com/levee/api"
)

func TestARequestSentToBothReplicasIsLoggedOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	cheat := must(w.client(0).Alarms(t.Context(), 3)).Alarms[0]
	for replica := range 2 {
		must(w.client(replica).Note(t.Context(), api.PlacedNote{Note: api.Note{Comment: "sandbags", RequestID: "a"}}))
		if resp, body := w.request("POST", "/v1/alarms/"+cheat.ID+"/ack", operatorToken, `{"request_id": "b"}`); resp.StatusCode != 200 {
			t.Fatal(body)
		}
		first := w.now().Stamp()
		w.eventually("time has passed", func() bool { return w.now().Stamp() > first })
	}
	w.eventually("one replica has all four records", func() bool { return len(w.controls[0].Actions()) == 4 })
	log, acks := must(w.client(0).Actions(t.Context())).Actions, must(w.client(0).Alarms(t.Context(), 3)).Alarms[0].Acknowledgements
	if len(log) != 2 || len(acks) != 1 {
		t.Errorf("the log is %+v, and the acknowledgements %+v", log, acks)
	}
}

func TestARepeatIsConfirmedAsItsFirstTry(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	for request, path := range map[string]string{
		`{"request_id": "a", "comment": "sandbags", "subregions": "1", "keep": "pressure > 80"}`: "/v1/notes",
		`{"request_id": "b"}`: "/v1/alarms/" + cheatAlarm + "/ack",
		`{"request_id": "c", "comment": "in its own shard", "subregions": "1"}`:                              "/v1/notes",
		`{"request_id": "d", "comment": "in the other", "subregions": "` + strconv.Itoa(subregions-1) + `"}`: "/v1/notes",
	} {
		var tries [3]api.Action
		for i, control := range []int{0, 0, 2} {
			resp, body := w.requestAt(control, "POST", path, operatorToken, request)
			if resp.StatusCode != 200 || json.Unmarshal([]byte(body), &tries[i]) != nil || tries[i] != tries[0] {
				t.Fatalf("%s at control %d gives %s, after %+v", path, control, body, tries[0])
			}
			w.eventually("time has passed", func() bool { return w.now().Stamp() > tries[0].At })
		}
	}
}
