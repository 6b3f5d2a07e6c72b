package httpapi

import "example.com/levee/internal/serve/admit"

// streamSeats counts the open streams. One client may hold up to three quarters of the limit, since a
// gateway may serve thousands of people. The last eighth is kept for duty tokens.
type streamSeats struct {
	limit, taken int
	byClient     map[admit.Client]int
}

func (p *streamSeats) take(who admit.Client) error {
	switch {
	case p.byClient[who] >= p.limit*3/4:
		return admit.ErrSeats
	case p.taken >= p.limit || p.taken >= p.limit*7/8 && !who.Duty:
		return admit.ErrBusy
	}
	p.taken++
	p.byClient[who]++
	return nil
}

func (p *streamSeats) free(who admit.Client) {
	p.taken--
	p.byClient[who]--
	if p.byClient[who] == 0 {
		delete(p.byClient, who)
	}
}
