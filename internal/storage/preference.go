package storage

import (
	"cmp"
	"time"

	"example.com/levee/internal/proto/steady"
)

const (
	// judgedAfter is how many first receipts with a backup's share it takes to judge that backup.
	judgedAfter = 32
	// firmFor is how long receipts wait for the preferred backup, once there is a reason to prefer it.
	firmFor = 10 * time.Minute
	// wantedShareWait is the longest that they wait. A backup that has been silent for as long is not waited for.
	wantedShareWait = 2 * time.Second
)

// preference picks the backup whose shares go into receipts. The primary
// cannot check a share, but sensors resend when one is false; so a slot's next
// receipt uses the other backup, and many resends move the preference. Both
// wait for that backup's shares, or a liar would only have to be the quicker.
type preference struct {
	preferred int
	firmUntil steady.Time
	// first counts, for each backup, recent slots that got a first receipt with its share,
	// and resent those that came again after a receipt with it.
	first, resent [2]int
	// silentSince is when the other backup first confirmed a batch alone, since each backup's last shares, or 0.
	silentSince [2]steady.Time
	// generations are the backups' when they were last looked at.
	generations [2]int
}

func (p *preference) insist(now steady.Time, backup int) {
	p.preferred, p.firmUntil = backup, now.Add(firmFor)
}

// wanted returns the backup whose share an entry's next receipt should have.
func (p *preference) wanted(e *entry) int {
	switch {
	case e.head != nil && e.head.used >= 0:
		return e.head.used
	case e.used < 0:
		return p.preferred
	}
	return 1 - e.used
}

// awaits reports whether an entry's receipt should wait for shares that its flight lacks.
func (n *Node) awaits(f *flight, e *entry) bool {
	if e.head != nil {
		return !e.head.answered() && !e.head.abandoned
	}
	backup := n.wanted(e)
	return e.Subregion == n.Index && backup < len(n.backups) && f.shares[backup] == nil && (e.used >= 0 || n.now < n.firmUntil) &&
		n.now.Sub(min(f.confirmedAt, cmp.Or(n.silentSince[backup], n.now))) < wantedShareWait
}

// choose judges the backups only by what the node's own gateway has heard, and counts a pack once.
func (n *Node) choose(e *entry) int {
	p, choice := &n.preference, n.wanted(e)
	if !e.receipts[choice].ready {
		choice = 1 - choice
	}
	if e.via != n.Index || e.Rider() {
		return choice
	}
	if e.used >= 0 {
		p.resent[e.used]++
		return choice
	}
	if p.first[choice]++; p.first[choice] >= judgedAfter {
		if 2*p.resent[choice] > p.first[choice] {
			p.insist(n.now, 1-choice)
		}
		p.first[choice], p.resent[choice] = 0, 0
	}
	return choice
}
