package history

import (
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/catalog"
	"example.com/levee/internal/shard/office"
	"example.com/levee/internal/shard/parttest"
)

func TestALongLogExpiresInStepsUpToWhatIsNeeded(t *testing.T) {
	r := newRig(t, keepsFiveMinutes)
	for range 3 {
		r.LogIn(2, make([]byte, expiryBytes))
	}
	absurd := r.Report(parttest.Reading(21, r.Ledger.Ceiling(r.Now())+1))
	r.Report(parttest.Reading(21, r.Ledger.Ceiling(r.Now())))
	r.expirer.states.Of(r.Sub).ripening = r.Sub.Data.Vector()
	for range 5 {
		r.expirer.expire(r.Sub, r.Now())
	}
	if horizon, _ := r.Sub.Data.Horizon(); horizon.Floor.Of(parttest.Chain) != absurd.Head {
		t.Errorf("the floor is at %d", horizon.Floor.Of(parttest.Chain).Seq)
	}
}

func TestOnlyTheEntriesOfExpiredSegmentsLeaveTheOfficeLog(t *testing.T) {
	r := newRig(t)
	file := func(chain signedlog.Incarnation, filed office.Record) signedlog.Head {
		return r.Sub.Office.Append(r.Authority.Signer(), chain, [][]byte{codec.Encode(filed)}).Head
	}
	entry := func(last roster.Period) office.Record {
		return office.Record{Segment: &catalog.Entry{ID: segment.ID{Interval: segment.Interval{Subregion: 2, Last: last}}}}
	}
	old, current, action := file(1, entry(9)), file(1, entry(10)), file(2, office.Record{Action: &api.Action{}})
	r.expirer.expireEntries(r.Sub, 10)
	if log := r.Sub.Office; !log.Expired(old) || log.Expired(current) || log.Expired(action) {
		t.Errorf("expired: %v, %v and %v", log.Expired(old), log.Expired(current), log.Expired(action))
	}
}
