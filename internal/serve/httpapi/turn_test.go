package httpapi

import (
	"encoding/json"
	"net/http"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/keeper"
)

// postAs sends control 0 a request, and decodes the reply if it is not refused.
func (w *world) postAs(token, path string, request, reply any) int {
	head, body := w.request(http.MethodPost, path, token, string(must(json.Marshal(request))))
	if head.StatusCode == http.StatusOK && reply != nil {
		if err := json.Unmarshal([]byte(body), reply); err != nil {
			w.Fatal(err)
		}
	}
	return head.StatusCode
}

func rootPass() string { return peerToken(message.Operator, 0, 0, 0) }

func (w *world) canvass(root *revision.Book) (vote revision.Vote) {
	if status := w.postAs(rootPass(), revision.CanvassPath, revision.Canvass{Revisions: root.State().Signed()}, &vote); status != http.StatusOK {
		w.Fatalf("a canvass gets %d", status)
	}
	return vote
}

// proposeSpare claims a turn to add a spare from a period on.
func (w *world) proposeSpare(root *revision.Book, from roster.Period) revision.Proposal {
	return w.proposeGrowth(root, roster.Growth{Spares: 1, From: from})
}

func (w *world) proposeGrowth(root *revision.Book, g roster.Growth) revision.Proposal {
	a := roster.Amendment{Edition: 1, Growth: &g}
	if err := root.Revise(rootKey, nil, revision.NewClaim(must(w.plan.Amended(a)))); err != nil {
		w.Fatal(err)
	}
	claim, _ := root.State().OpenClaim()
	return revision.Proposal{Life: w.canvass(root).Life, Amendment: must(root.State().Sign(rootKey, nil, revision.Change{Amend: &a, Turn: &revision.Turn{Claim: claim}}))}
}

func TestGrowthIsTakenOnlyFromTheRootInItsTurnAndInGoodTime(t *testing.T) {
	t.Parallel()
	w, root := newWorld(t, settled, certified), newBook()
	refused := func(what, token string, p revision.Proposal, want int) {
		t.Helper()
		if status := w.postAs(token, revision.ProposePath, p, nil); status != want || len(w.controls[0].Revisions.State().Amendments) > 0 {
			t.Fatalf("%s gets %d", what, status)
		}
	}
	now := w.plan.PeriodAt(w.now())
	refused("growth that has been held up", rootPass(), w.proposeSpare(root, now), http.StatusConflict)
	overtaken, last := w.proposeSpare(root, now+1000), w.proposeSpare(root, now+2000)
	refused("growth whose turn another has taken", rootPass(), overtaken, http.StatusConflict)
	refused("a vote from before a restart", rootPass(), revision.Proposal{Life: last.Life + 1, Amendment: last.Amendment}, http.StatusConflict)
	refused("an operator's token", operatorToken, last, http.StatusForbidden)
	if status := w.postAs(rootPass(), revision.ProposePath, last, nil); status != http.StatusOK {
		t.Fatalf("the last gets %d", status)
	}
	w.eventually("it has spread with no more help", func() bool { return len(w.controls[3].Revisions.State().Amendments) == 1 })
	if next := newBook(); next.Add(w.canvass(next).Revisions...) != nil || len(next.State().Amendments) != 1 {
		t.Error("the next operator is not told of it")
	}
}

// The added shard's processes can confirm a note before this one has started again with the new plan.
func TestKnownIssueAListLacksAnAddedShardUntilItsProcessHasStartedAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled, certified)
	growth := w.proposeGrowth(newBook(), roster.Growth{Subregions: 1, Sensors: 40, From: w.plan.PeriodAt(w.now()) + 1000})
	if status := w.postAs(rootPass(), revision.ProposePath, growth, nil); status != http.StatusOK {
		t.Fatalf("the growth gets %d", status)
	}
	log := must(w.client(0).Actions(t.Context()))
	known.IssueIf(t, !slices.Contains(log.Unreachable, subregions), "the list neither asks the added shard nor says that it lacks it")
}

func TestAVoteNamesTheNodesThatHaveTheClaimAndTheCopiesThatAreMissing(t *testing.T) {
	t.Parallel()
	w, root := newWorld(t, settled, certified), newBook()
	w.dead[1].Store(true)
	w.proposeSpare(root, 1000)
	w.eventually("storage 1 alone is missed", func() bool {
		vote := w.canvass(root)
		if slices.Contains(vote.Storage, 1) {
			t.Fatal("a node that is cut off counts")
		}
		return slices.Equal(vote.Storage, []int{0, 2, 3, 4, 5, 6}) && slices.Equal(vote.Unshared, []int{0, 1, 2})
	})
}

func TestAReplicasPassEndsWithItsRemoval(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled, certified)
	statusFor := func(control int) int {
		return w.postAs(peerToken(message.Control, control, 0, 0), exchangePath, revision.Note{}, nil)
	}
	w.reviseAsRoot(revision.Change{Amend: &roster.Amendment{Edition: 1, Replicas: 1}})
	if removed, kept, added := statusFor(1), statusFor(2), statusFor(4); removed != http.StatusUnauthorized || kept != http.StatusOK || added != http.StatusOK {
		t.Errorf("a removed replica gets %d, one that stays %d, and one that a later plan adds %d", removed, kept, added)
	}
	if w.reviseAsRoot(revision.Change{Amend: &roster.Amendment{Edition: 2, Replicas: 2}}); statusFor(1) != http.StatusOK {
		t.Errorf("once it has been added again, it gets %d", statusFor(1))
	}
}

func (w *world) giveAll(from *revision.Book) {
	for _, control := range w.controls {
		if err := control.Revisions.Add(from.State().Signed()...); err != nil {
			w.Fatal(err)
		}
	}
}

// claimSubregion has every control process take a claim to add a subregion. It returns the amendment, and its first time.
func (w *world) claimSubregion() (revision.Proposal, roster.Time) {
	root, from := newBook(), w.plan.PeriodAt(w.now())+4
	proposal := w.proposeGrowth(root, roster.Growth{Subregions: 1, Sensors: 40, From: from})
	w.giveAll(root)
	return proposal, w.plan.PeriodStart(from)
}

// runUntil is for a world that does not run by itself.
func (w *world) runUntil(end roster.Time) {
	for w.now() < end {
		w.step(100 * time.Millisecond)
	}
}

// labelsAt returns control 2's labels for the last two subregions that a sensor of an added one cannot and can reach.
func (w *world) labelsAt(from, to roster.Time) []api.Label {
	edge := subregions - w.plan.Reach
	a := must(w.client(2).Query(w.Context(), api.Query{Kind: "moisture", Subregions: []int{edge - 1, edge}, From: from.Stamp(), To: to.Stamp()}))
	return []api.Label{a.Subregions[0].Label, a.Subregions[1].Label}
}

func TestNoAnswerIsVouchedForThatGrowthWhichOneProcessAloneMayHaveTakenWouldChange(t *testing.T) {
	t.Parallel()
	for name, taken := range map[string]bool{"it has taken it": true, "it has not": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 0, certified)
			w.runUntil(start.Add(time.Minute))
			proposal, from := w.claimSubregion()
			if w.servers[2].lapseClaim(t.Context()); w.controls[2].Revisions.State().Number > 1 {
				t.Fatal("the claim lapses while its growth can still be taken")
			}
			w.cut[0].Store(true)
			w.kill(0)
			if taken {
				if err := w.controls[0].Revisions.AddInTurn(proposal.Amendment, w.servers[0].checkNotice); err != nil {
					t.Fatal(err)
				}
			}
			w.runUntil(from.Add(time.Minute))
			w.keepRunning()
			w.servers[2].lapseClaim(t.Context())
			if got := w.labelsAt(from.Add(-time.Minute), from.Add(-time.Second)); !slices.Equal(got, []api.Label{api.Complete, api.Complete}) {
				t.Errorf("before the first period: %v", got)
			}
			if got := w.labelsAt(from, from.Add(30*time.Second)); !slices.Equal(got, []api.Label{api.Complete, api.Unavailable}) {
				t.Errorf("from the first period on: %v", got)
			}
			w.killed[0].Store(false)
			state := w.controls[2].Revisions.State
			w.eventually("it is decided", func() bool {
				w.servers[2].lapseClaim(t.Context())
				_, undecided := state().Undecided()
				return undecided == 0
			})
			if grown := len(state().Amendments) > 0; grown != taken {
				t.Fatalf("the growth is in force: %v", grown)
			}
			if !taken {
				w.eventually("it is complete", func() bool { return w.labelsAt(from, from.Add(30*time.Second))[1] == api.Complete })
			}
		})
	}
}

// Spares owe no slot until they are enrolled or heard, and have no keys until the growth is settled. So no answer need wait for it.
func TestSparesThatOneProcessAloneHasTakenChangeNoAnswerWhenTheyComeToLight(t *testing.T) {
	t.Parallel()
	w, root := newWorld(t, 0, certified), newBook()
	w.runUntil(start.Add(time.Minute))
	first := w.plan.PeriodAt(w.now()) + 4
	proposal, from := w.proposeSpare(root, first), w.plan.PeriodStart(first)
	w.giveAll(root)
	w.cut[0].Store(true)
	w.kill(0)
	taker := w.controls[0].Revisions
	if err := taker.AddInTurn(proposal.Amendment, w.servers[0].checkNotice); err != nil {
		t.Fatal(err)
	}
	w.runUntil(from.Add(2 * time.Minute))
	ask := func(control int) []api.Part {
		owned := w.plan.Owned(control)
		ready := false
		node := w.controls[control]
		ticket := node.Begin(w.now(), query.Query{Kind: roster.Moisture, Values: roster.Range{Max: roster.MaxValue}, Subregions: slices.Collect(owned.All),
			From: from.Add(-time.Minute), To: from.Add(time.Minute), Watermark: node.Watermark(w.now())}, func() { ready = true })
		if w.runUntil(w.now().Add(5 * time.Second)); !ready {
			t.Fatalf("control %d does not answer", control)
		}
		return ticket.Answer().Subregions
	}
	before := ask(2)
	if len(w.controls[2].Revisions.State().Amendments) > 0 || slices.ContainsFunc(before, func(p api.Part) bool { return p.Label != api.Complete }) {
		t.Fatalf("while the growth is unknown: %+v", before)
	}
	w.cut[0].Store(false)
	w.plan = taker.State().Plan(w.plan)
	for i := range w.controls {
		w.controls[i] = w.openControl(i, 1)
	}
	w.giveAll(taker)
	for i := range w.controls {
		w.connect(i)
	}
	w.runUntil(w.now().Add(30 * time.Second))
	if after := ask(2); len(w.plan.Growth) != 1 || !slices.Equal(after, before) {
		t.Errorf("under the growth %v, the answer %+v has become %+v", w.plan.Growth, before, after)
	}
}

func TestARekeyOfAControlProcessEndsThePassThatItWasShown(t *testing.T) {
	t.Parallel()
	w, thief := newWorld(t, settled, certified), newBook()
	w.reviseAt(0, "a secret")
	w.reviseAsRoot(rekeyControl(1))
	if err := thief.Revise(authority.Signer(), nil, revision.Change{AddToken: &revision.Token{Name: "thief", Hash: revision.HashOf("stolen"), Operator: true}}); err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{revision.CanvassPath, keeper.HandOverPath} {
		if status := w.postAs(rootPass(), path, revision.Canvass{Revisions: thief.State().Signed()}, nil); status != http.StatusForbidden {
			t.Errorf("%s gives %d", path, status)
		}
	}
	for epoch, want := range []int{1, 2} {
		var list api.Revisions
		_, body := w.request(http.MethodGet, "/v1/revisions", peerToken(message.Operator, 0, 0, epoch), "")
		if err := json.Unmarshal([]byte(body), &list); err != nil || len(list.Revisions) != want {
			t.Errorf("a pass of epoch %d gets %d revisions: %v", epoch, len(list.Revisions), err)
		}
	}
}
