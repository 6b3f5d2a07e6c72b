package sim

import (
	"context"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/world/scenario"
)

// scheduleWeighing notes the memory of each role's largest node at the end of each chapter of a story.
func (s *Simulation) scheduleWeighing() {
	s.memory = map[string][]float64{}
	note := func(role message.Role, bytes int) {
		s.memory[string(role)] = append(s.memory[string(role)], float64(bytes/1000)/1000)
	}
	for chapter := range time.Duration(check.Chapters) {
		s.at(Start.Add(s.scenario.Lasts/check.Chapters*(chapter+1)-1), func() {
			var control, storage int
			for _, h := range s.controls {
				control = max(control, weigh(h.control))
			}
			for _, h := range s.storage {
				storage = max(storage, weigh(h.node))
			}
			note(message.Control, control)
			note(message.Storage, storage)
		})
	}
}

// acknowledgeAll plays a story's operator.
func (s *Simulation) acknowledgeAll(alarms []api.Alarm) {
	for i := range alarms {
		if a := &alarms[i]; a.Acknowledged == nil && a.Raised > Start.Stamp() {
			s.ActOnAlarm(a.ID, api.VerbAck)
		}
	}
}

// callRoll asks for every reading of a story, if the run has reached its end.
func (s *Simulation) callRoll(ctx context.Context) error {
	if s.scenario.Lasts == 0 || s.Elapsed() < s.scenario.Lasts+scenario.Epilogue {
		return nil
	}
	s.options.Progress = nil // nobody knows how long this takes
	roll := loadgen.NewRoll(s.Plan.Subregions(), Start, s.scenario.Lasts)
	for round, due := roll.Round(), s.Elapsed(); round != nil; round, due = roll.Round(), s.Elapsed()+loadgen.CallAgainAfter {
		if err := s.RunUntil(ctx, due); err != nil {
			return err
		}
		unanswered := len(round)
		for _, q := range round {
			s.ask(q, func(x *loadgen.Exchange) {
				roll.Answered(x)
				unanswered--
			})
		}
		for unanswered > 0 {
			if err := s.RunUntil(ctx, s.Elapsed()+time.Millisecond); err != nil {
				return err
			}
		}
	}
	return nil
}
