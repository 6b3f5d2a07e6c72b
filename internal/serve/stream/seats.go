package stream

import "example.com/levee/internal/serve/admit"

// seats counts the open streams. One client may hold up to three quarters of the limit, since a
// gateway may serve thousands of people. The last eighth is kept for duty tokens, and the
// others of one district may hold three quarters too.
type seats struct {
	limit, taken int
	byClient     map[admit.Client]int
	// offDuty is by district.
	offDuty map[string]int
}

// count notes that a client has taken a seat, or given one back.
func (p *seats) count(who admit.Client, change int) {
	p.taken += change
	if p.byClient[who] += change; p.byClient[who] == 0 {
		delete(p.byClient, who)
	}
	if !who.Duty && who.District != "" {
		p.offDuty[who.District] += change
	}
}

func (p *seats) take(who admit.Client) error {
	switch {
	case p.byClient[who] >= p.limit*3/4:
		return admit.ErrSeats
	case p.taken >= p.limit || !who.Duty && (p.taken >= p.limit*7/8 || p.offDuty[who.District] >= p.limit*3/4):
		return admit.ErrBusy
	}
	p.count(who, 1)
	return nil
}

func (p *seats) free(who admit.Client) { p.count(who, -1) }
