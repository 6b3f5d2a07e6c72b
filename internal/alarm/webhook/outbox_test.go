package webhook

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/codec"
)

// soon is how long an event may take to a receiver that is well.
const soon = 4 * time.Second

func TestBothReplicasTellEachChangeUnderOneID(t *testing.T) {
	inVirtualTime(t, func(rc *receiver) {
		sh := rc.newShard()
		for _, step := range []struct {
			edit func(*api.Alarm)
			want string
		}{
			{asks, "a opened"},
			{func(a *api.Alarm) { a.Reason = "Only its figures are new." }, ""},
			{spreads, "a spread"},
			{acknowledged, "a acknowledged"},
			{eases, "a eased"},
			{asks, "a grew"},
			{func(a *api.Alarm) { asks(a); a.Proven = []string{"storage 1", "storage 2"} }, "a proven, a proven"},
			{acknowledged, "a acknowledged"},
			{func(a *api.Alarm) { a.Acknowledged = nil }, "a opened"},
			{closes, "a closed"},
			{acknowledged, "a acknowledged"},
			{reopens, "a opened, a acknowledged"},
			{func(a *api.Alarm) { acknowledged(a); closes(a) }, "a acknowledged, a closed"},
		} {
			sh.edit("a", step.edit)
			rc.expect(soon, step.want)
		}
		rc.expect(2*Recent, "")
		for id, posts := range rc.taken {
			if posts != len(sh) {
				t.Errorf("%s was posted %d times", id, posts)
			}
		}
		if left := sh[0].disk.copy().notes; len(left) > 0 || !sh[0].sender.Idle() {
			t.Errorf("%d words are left, and the state is %+v", len(left), sh[0].sender.State())
		}
	})
}

func TestAReceiverThatComesBackGetsTheNewestOfEachGravestFirst(t *testing.T) {
	inVirtualTime(t, func(rc *receiver) {
		sh := shard{rc.newReplica().start()}
		sh.edit("over")
		rc.expect(soon, "over opened")
		rc.answer(http.StatusNotFound)
		sh.edit("over", closes)
		sh.edit("brief", danger(api.LevelWarning, 0))
		sh.edit("node")
		sh.edit("seep", danger(api.LevelWarning, 0))
		for range 20 {
			time.Sleep(time.Minute)
			sh.edit("flood", danger(api.LevelAction, 0), spreads)
			sh.edit("boil", danger(api.LevelAction, 2), asks)
		}
		sh.edit("brief", closes)
		time.Sleep(time.Minute)
		// It comes back just as the gravest is tried.
		rc.replyWith(func(w http.ResponseWriter, _ *http.Request, n *api.Notice) {
			if w.WriteHeader(map[bool]int{true: http.StatusOK, false: http.StatusNotFound}[n.Alarm.ID == "boil"]); n.Alarm.ID == "boil" {
				rc.replyWith(nil)
			}
		})
		rc.expect(45*time.Second, "boil opened, flood opened, seep opened, node opened, brief opened, brief closed, over closed")
		if flood := rc.events[2].Alarm; flood.Version != 20 || len(flood.Subregions) != 21 {
			t.Errorf("it has %+v", flood)
		}
	})
}

func TestARestartLosesAndRepeatsNothing(t *testing.T) {
	inVirtualTime(t, func(rc *receiver) {
		sh := shard{rc.newReplica().start()}
		sh.edit("told")
		sh.edit("over")
		if time.Sleep(soon); len(rc.news()) != 2 {
			t.Fatalf("the receiver has %+v", rc.events)
		}
		rc.answer(http.StatusBadGateway)
		sh.edit("over", closes)
		sh.edit("flood", danger(api.LevelAction, 0))
		sh.edit("brief")
		time.Sleep(time.Minute)
		sh.edit("brief", closes)
		time.Sleep(2 * time.Hour)
		sh[0].stop()
		rc.replyWith(nil)
		sh[0].start()
		rc.expect(time.Minute, "flood opened, brief opened, brief closed, over closed")
		for id, posts := range rc.taken {
			if posts != 1 {
				t.Errorf("%s was posted %d times", id, posts)
			}
		}
	})
}

func TestACallForActionPassesWhatTwelveShardsHaveWaiting(t *testing.T) {
	for seed := range uint64(20) {
		inVirtualTime(t, func(rc *receiver) {
			rc.limit(2)
			dice := rand.New(rand.NewPCG(seed, 0))
			var shards []shard
			for i := range 12 {
				shards = append(shards, rc.newShard())
				for block := range 10 {
					shards[i].edit(fmt.Sprint("danger", i, "-", block), danger(api.LevelWarning, 0))
					shards[i].edit(fmt.Sprint("node", i, "-", block))
				}
				time.Sleep(time.Duration(dice.IntN(1000)) * time.Millisecond)
			}
			time.Sleep(time.Duration(dice.IntN(60)) * time.Second)
			shards[dice.IntN(len(shards))].edit("boil", danger(api.LevelAction, 0))
			time.Sleep(15 * time.Second)
			if !slices.ContainsFunc(rc.news(), func(e event) bool { return e.Alarm.ID == "boil" }) {
				t.Errorf("with seed %d it has not come in 15 s", seed)
			}
			if seed > 0 {
				return
			}
			if time.Sleep(20 * time.Minute); len(rc.events) != 241 {
				t.Errorf("with seed %d the receiver has %d events in the end", seed, len(rc.events))
			}
		})
	}
}

func TestADistrictThatFloodsAtOnceHasEachBlocksCallForActionInTenSeconds(t *testing.T) {
	inVirtualTime(t, func(rc *receiver) {
		rc.limit(2)
		sh := shard{rc.newReplica(), rc.newReplica()}
		for rank, p := range sh {
			p.rank = rank
			p.start()
		}
		for block := range 13 {
			sh.edit(fmt.Sprint("b", block), danger(api.LevelAction, 0))
		}
		if time.Sleep(10 * time.Second); len(rc.news()) != 13 {
			t.Errorf("it has had %d", rc.read)
		}
	})
}

// The district has 13 blocks in two shards, and each block asks about once a minute.
func TestHoveringWaterCallsADeskAtMostTenTimesInTenMinutesAndAnythingGraverGoesAtOnce(t *testing.T) {
	for seed := range uint64(20) {
		inVirtualTime(t, func(rc *receiver) {
			dice, shards := rand.New(rand.NewPCG(seed, 0)), []shard{rc.newShard(), rc.newShard()}
			askedAt := map[string]time.Time{}
			hover := func(d time.Duration) {
				for range d / (5 * time.Second) {
					block := dice.IntN(13)
					shards[block%2].edit(fmt.Sprint("b", block), danger(api.LevelWarning, 0), asks)
					askedAt[fmt.Sprint("b", block)] = time.Now()
					time.Sleep(5 * time.Second)
				}
			}
			time.Sleep(time.Duration(dice.IntN(90)) * time.Second)
			hover(30 * time.Minute)
			time.Sleep(callEvery + soon)
			var calls []time.Time
			for _, e := range rc.news() {
				if len(calls) == 0 || e.at.Sub(calls[len(calls)-1]) > soon {
					calls = append(calls, e.at)
				}
				if e.Alarm.Raised.UTC().Equal(askedAt[e.Alarm.ID]) {
					delete(askedAt, e.Alarm.ID)
				}
			}
			for i := 10; i < len(calls); i++ {
				if calls[i].Sub(calls[i-10]) <= 10*time.Minute {
					t.Errorf("with seed %d there are calls at %v", seed, calls[i-10:i+1])
				}
			}
			if len(askedAt) > 0 {
				t.Errorf("with seed %d the last asks of %v never come", seed, askedAt)
			}
			for _, graver := range []func(*api.Alarm){danger(api.LevelWarning, 1), danger(api.LevelAction, 0), danger(api.LevelAction, 1)} {
				hover(25 * time.Second)
				shards[0].edit("boil", graver, asks)
				if time.Sleep(soon); !slices.ContainsFunc(rc.news(), func(e event) bool { return e.Alarm.ID == "boil" }) {
					t.Errorf("with seed %d a graver ask waits", seed)
				}
			}
		})
	}
}

func TestAnEventStaysSmallWhateverItsAlarmHolds(t *testing.T) {
	inVirtualTime(t, func(rc *receiver) {
		sh := shard{rc.newReplica().start()}
		sh.edit("long", func(a *api.Alarm) {
			for range 800 {
				acknowledged(a)
			}
		})
		rc.expect(soon, "long opened, long acknowledged")
		if n := rc.events[0]; n.Abridged || n.EarlierAcknowledgements+len(n.Alarm.Acknowledgements) != 800 || n.Alarm.Acknowledged == nil {
			t.Errorf("it has %d acknowledgements, and counts %d", len(n.Alarm.Acknowledgements), n.EarlierAcknowledgements)
		}
		sh.edit("wide", acknowledged, func(a *api.Alarm) {
			a.Acknowledged.Comment, a.Asks, a.Weights = strings.Repeat("<", 1000), strings.Repeat("x", 3000), map[string]float64{}
			a.Acknowledgements, a.Reason = slices.Repeat([]api.Action{*a.Acknowledged}, 30), strings.Repeat("é", 20_000)
			for i := range 3200 {
				name := fmt.Sprint("sensor ", i)
				a.Suspects, a.Includes, a.Stretches, a.Weights[name] = append(a.Suspects, name), append(a.Includes, name), append(a.Stretches, name), 0.5
			}
		})
		rc.expect(soon, "wide opened, wide acknowledged")
		if n, whole := rc.events[2], sh[0].alarms["wide"]; !n.Abridged || n.Alarm.Asks != whole.Asks || len(n.Alarm.Suspects) == 0 || len(whole.Acknowledged.Comment) != 1000 {
			t.Errorf("it has %+v", n)
		}
	})
}

func TestASlowPostHoldsBackNoOtherAlarm(t *testing.T) {
	inVirtualTime(t, func(rc *receiver) {
		rc.replyWith(func(_ http.ResponseWriter, r *http.Request, n *api.Notice) {
			switch n.Alarm.ID {
			case "a":
				<-r.Context().Done()
			case "b":
				time.Sleep(6 * time.Second)
			}
		})
		sh := shard{rc.newReplica().start()}
		for _, id := range []string{"a", "b", "c"} {
			sh.edit(id)
		}
		rc.expect(15*time.Second, "c opened, b opened")
		time.Sleep(5 * time.Minute)
		if state := sh[0].sender.State(); state.Waiting != 1 || state.Failure == "" || strings.Contains(state.Failure, "/hook") {
			rc.Errorf("the state is %+v", state)
		}
	})
}

func TestRetryAfterIsHeeded(t *testing.T) {
	for _, header := range []func() string{
		func() string { return "120" },
		func() string { return time.Now().Add(121 * time.Second).UTC().Format(http.TimeFormat) },
	} {
		inVirtualTime(t, func(rc *receiver) {
			rc.replyWith(func(w http.ResponseWriter, _ *http.Request, _ *api.Notice) {
				w.Header().Set("Retry-After", header())
				w.WriteHeader(http.StatusTooManyRequests)
				rc.replyWith(nil)
			})
			sh := shard{rc.newReplica().start()}
			sh.edit("a")
			time.Sleep(soon)
			sh.edit("b", danger(api.LevelAction, 0))
			rc.expect(5*time.Minute, "b opened, a opened")
			if at := rc.attempts; len(at) != 3 || at[1].Sub(at[0]) < 2*time.Minute {
				rc.Errorf("attempts at %v", at)
			}
		})
	}
}

func TestAReceiverThatIsWrongForAWhileLosesNothing(t *testing.T) {
	for status, lasts := range map[int]time.Duration{
		http.StatusNotFound: 3 * time.Hour, http.StatusUnauthorized: time.Hour, http.StatusGone: time.Hour, http.StatusBadGateway: time.Hour, http.StatusBadRequest: time.Minute,
	} {
		inVirtualTime(t, func(rc *receiver) {
			rc.answer(status)
			sh := shard{rc.newReplica().start()}
			sh.edit("a")
			time.Sleep(soon)
			sh.edit("a", acknowledged, closes)
			time.Sleep(lasts)
			sh[0].stop()
			sh[0].start()
			rc.replyWith(nil)
			rc.expect(45*time.Second, "a opened, a acknowledged, a closed")
			sh[0].stop()
			sh[0].start()
			rc.expect(time.Minute, "")
		})
	}
}

func TestAnEventThatIsObjectedToLetsItsAlarmsLaterOnesPassAndIsTriedUntilThen(t *testing.T) {
	inVirtualTime(t, func(rc *receiver) {
		rc.replyWith(func(w http.ResponseWriter, _ *http.Request, n *api.Notice) {
			if n.Event == api.Opened {
				w.WriteHeader(http.StatusUnprocessableEntity)
			}
		})
		sh := shard{rc.newReplica().start()}
		sh.edit("a")
		sh.edit("b")
		time.Sleep(soon)
		sh.edit("a", closes)
		rc.expect(objectionPatience-2*soon, "")
		rc.expect(time.Hour, "a closed")
		if state := sh[0].sender.State(); state.Refused == 0 || state.Waiting != 1 || len(rc.attempts) > 150 {
			t.Errorf("after %d attempts the state is %+v", len(rc.attempts), state)
		}
		rc.replyWith(nil)
		rc.expect(45*time.Second, "b opened")
	})
}

func TestAnAlarmThatWasAnnouncedIsClosedThoughItLeavesTheRecords(t *testing.T) {
	inVirtualTime(t, func(rc *receiver) {
		sh := rc.newShard()
		sh.edit("a")
		rc.expect(soon, "a opened")
		for _, p := range sh {
			p.stop()
			clear(p.alarms)
			p.start()
		}
		rc.expect(time.Minute, "a closed")
	})
}

// An upgrade from 0.6.0 leaves words about alarms that span shards, under the id of the one where they began.
func TestAShardDoesNotCloseAnotherShardsAlarm(t *testing.T) {
	inVirtualTime(t, func(rc *receiver) {
		sh := rc.newShard()
		sh.edit("foreign")
		rc.expect(soon, "foreign opened")
		for _, p := range sh {
			p.stop()
			clear(p.alarms)
			p.start()
		}
		sh.edit("own")
		rc.expect(time.Minute, "own opened")
	})
}

func TestAReplicaThatWasAwayAsksNobodyAboutWhatIsOver(t *testing.T) {
	inVirtualTime(t, func(rc *receiver) {
		sh := rc.newShard()
		sh[1].stop()
		sh.edit("a")
		rc.expect(time.Minute, "a opened")
		sh.edit("a", closes)
		sh.edit("b")
		rc.expect(time.Minute, "b opened, a closed")
		sh[0].stop()
		sh.edit("b", closes)
		time.Sleep(time.Minute)
		sh[1].start()
		rc.expect(time.Minute, "b closed")
	})
}

func TestANewReceiverHearsOnceOfEachAlarmThatIsOpen(t *testing.T) {
	inVirtualTime(t, func(rc *receiver) {
		sh := rc.newShard()
		sh.edit("a")
		sh.edit("b", closes)
		rc.expect(soon, "a opened, b opened, b closed")
		for _, p := range sh {
			p.stop()
			p.path = "/new"
			p.start()
		}
		rc.expect(time.Minute, "a opened")
		sh.edit("a", closes)
		rc.expect(time.Minute, "a closed")
	})
}

func TestEachRestoreOfABackupTellsTheReceiverWhatIsOpenAndNothingThatWasOver(t *testing.T) {
	for _, keptWords := range []bool{true, false} {
		inVirtualTime(t, func(rc *receiver) {
			sh := rc.newShard()
			sh.edit("a")
			sh.edit("b", closes)
			rc.expect(time.Minute, "a opened, b opened, b closed")
			backup, alarms := sh[0].disk.copy(), maps.Clone(sh[0].alarms)
			if !keptWords {
				clear(backup.notes)
			}
			for era := 1; era < 3; era++ {
				sh.edit("a", closes)
				rc.expect(time.Minute, "a closed")
				for _, p := range sh {
					p.stop()
					p.disk, p.alarms, p.era, p.eraBegan = backup.copy(), maps.Clone(alarms), era, present()
					p.start()
				}
				rc.expect(time.Minute, "a opened")
			}
		})
	}
}

func TestAProcessThatLostItsDiskTakesBackWhatItMayHaveSaid(t *testing.T) {
	for _, rolledBack := range []bool{false, true} {
		inVirtualTime(t, func(rc *receiver) {
			sh := rc.newShard()
			sh.edit("long ago", closes)
			time.Sleep(Recent)
			sh.edit("a")
			sh.edit("b", closes)
			time.Sleep(time.Minute)
			disk := sh[0].disk.copy()
			if !rolledBack {
				clear(disk.notes)
			}
			rc.news()
			sh[:1].edit("a", closes)
			sh[:1].edit("b", reopens)
			rc.expect(time.Minute, "b opened, a closed")
			sh[0].stop()
			sh[0].disk, sh[0].alarms, sh[0].began = disk, maps.Clone(sh[1].alarms), present()
			for _, want := range []string{"a opened, b closed", ""} {
				sh[0].start()
				rc.expect(time.Minute, want)
				sh[0].stop()
			}
		})
	}
}

func TestAnUpgradePostsNoPastStoryAgain(t *testing.T) {
	// wordOf060 has the fields that release 0.6.0 stores.
	type wordOf060 struct {
		Notice api.Notice
		Of, To string
		Merged bool
	}
	inVirtualTime(t, func(rc *receiver) {
		sh := shard{rc.newReplica()}
		sh.edit("open", danger(api.LevelAction, 0), acknowledged)
		sh.edit("closed", closes)
		sh.edit("merged")
		for id, a := range sh[0].alarms {
			sh[0].disk.SetWord(id, codec.Encode(wordOf060{api.Notice{ID: id, Alarm: *a}, id, checksum("http://127.0.0.1/hook"), id == "merged"}))
		}
		delete(sh[0].alarms, "merged")
		sh[0].start()
		rc.expect(time.Minute, "")
		sh.edit("open", closes)
		rc.expect(soon, "open closed")
	})
}

// Each replica has records late, has some of its own for a while, restarts, and loses replies.
func TestTheLastEventIsTrueWhateverEachReplicaBelievedBefore(t *testing.T) {
	edits := []func(*api.Alarm){asks, spreads, eases, acknowledged, closes, reopens, danger(api.LevelAction, 0), danger(api.LevelWarning, 0)}
	statuses := []int{http.StatusOK, http.StatusOK, http.StatusOK, http.StatusGatewayTimeout, http.StatusTooManyRequests, http.StatusBadGateway}
	for seed := range uint64(300) {
		inVirtualTime(t, func(rc *receiver) {
			dice, sh := rand.New(rand.NewPCG(seed, 0)), rc.newShard()
			truth := shard{rc.newReplica()}
			learn := func(p *replica) {
				p.mu.Lock()
				defer p.mu.Unlock()
				p.alarms = maps.Clone(truth[0].alarms)
			}
			for range 12 {
				id, edit, one := fmt.Sprint("a", dice.IntN(2)), edits[dice.IntN(len(edits))], dice.IntN(2)
				switch rc.answer(statuses[dice.IntN(len(statuses))]); dice.IntN(6) {
				case 0:
					sh[one:one+1].edit(id, edit)
				case 1:
					sh[one].stop()
					sh[one].start()
				case 2, 3:
					learn(sh[one])
				default:
					truth.edit(id, edit)
					learn(sh[one])
				}
				time.Sleep(time.Duration(dice.IntN(6000)) * time.Millisecond)
			}
			rc.replyWith(nil)
			for _, p := range sh {
				learn(p)
				time.Sleep(3 * time.Minute)
			}
			stands := func(a *api.Alarm) string {
				if a == nil || a.Closed != nil {
					return "closed"
				}
				return fmt.Sprint("open, and unanswered: ", a.Acknowledged == nil)
			}
			last, story := map[string]*api.Alarm{}, ""
			for _, e := range rc.news() {
				last[e.Alarm.ID], story = &e.Alarm, story+fmt.Sprintln(e.at.Format(time.TimeOnly), e.ID, e.Alarm.Version)
			}
			for _, id := range []string{"a0", "a1"} {
				if got, want := stands(last[id]), stands(truth[0].alarms[id]); got != want {
					t.Errorf("with seed %d, %s is %s, and the receiver has %s:\n%s", seed, id, want, got, story)
				}
			}
		})
	}
}

func TestADeskThatIsGoneStillHearsHowItsAlarmsEnd(t *testing.T) {
	inVirtualTime(t, func(rc *receiver) {
		sh := shard{rc.newReplica().start()}
		sh.edit("a")
		rc.expect(soon, "a opened")
		sh[0].mu.Lock()
		sh[0].desks = nil
		sh[0].mu.Unlock()
		time.Sleep(time.Minute)
		sh.edit("a", closes)
		rc.expect(soon, "a closed")
		sh.edit("b")
		rc.expect(time.Minute, "")
	})
}

// Many receivers answer 400 while they have the wrong key.
func TestAListThatIsObjectedToIsNotDoneWith(t *testing.T) {
	inVirtualTime(t, func(rc *receiver) {
		p := rc.newReplica().start()
		time.Sleep(time.Second)
		began := time.Now()
		for i, status := range []int{http.StatusBadRequest, http.StatusBadRequest, http.StatusOK} {
			rc.answer(status)
			if taken := p.sender.PostList(rc.Context(), p.desks[0], &api.Notice{ID: fmt.Sprint(i)}); taken != (status == http.StatusOK) {
				rc.Errorf("after %d it is done with: %v", status, taken)
			}
		}
		if state := p.sender.State(); state.Refused != 1 || state.Failure != "" || time.Since(began) != 2*objectionPatience {
			rc.Errorf("after %v the state is %+v", time.Since(began), state)
		}
	})
}

// The backup had b open, and lacked a. Both had closed before the restore, as a storage node that survived then shows.
func TestWhatASurvivorBringsAfterARestoreClosesAlarmsAndAsksNobody(t *testing.T) {
	inVirtualTime(t, func(rc *receiver) {
		sh := rc.newShard()
		sh.edit("b")
		rc.expect(time.Minute, "b opened")
		backup, backedUp := sh[0].disk.copy(), maps.Clone(sh[0].alarms)
		sh.edit("a")
		rc.expect(time.Minute, "a opened")
		sh.edit("a", closes)
		sh.edit("b", closes)
		rc.expect(time.Minute, "a closed, b closed")
		survived := maps.Clone(sh[0].alarms)
		for _, p := range sh {
			p.stop()
			p.disk, p.alarms, p.era, p.eraBegan = backup.copy(), maps.Clone(backedUp), 1, present()
			p.start()
		}
		rc.expect(time.Minute, "b opened")
		for _, p := range sh {
			p.mu.Lock()
			p.alarms = maps.Clone(survived)
			p.mu.Unlock()
		}
		rc.expect(time.Minute, "b closed")
	})
}

func TestAReplicaPostsOneAlarmsEventsInOrderHoweverSlowTheReceiver(t *testing.T) {
	inVirtualTime(t, func(rc *receiver) {
		rc.replyWith(func(_ http.ResponseWriter, _ *http.Request, n *api.Notice) {
			time.Sleep(time.Duration(25-3*n.Alarm.Version) * time.Second) // a later post would overtake an earlier one
		})
		sh := shard{rc.newReplica().start()}
		for _, edit := range []func(*api.Alarm){asks, spreads, acknowledged, asks, spreads, acknowledged, closes} {
			sh.edit("a", edit)
			time.Sleep(2 * soon)
		}
		time.Sleep(time.Minute)
		news := rc.news()
		inOrder := slices.IsSortedFunc(news, func(a, b event) int { return a.Alarm.Version - b.Alarm.Version })
		if !inOrder || len(news) < 3 || news[len(news)-1].Event != api.Closed {
			rc.Errorf("the receiver hears %+v", news)
		}
	})
}
