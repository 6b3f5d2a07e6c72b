package cli

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/world/scenario"
)

// fitStory stretches a story, or a surge's height, to --for, if that is given. It returns how long the run takes.
func (f *scenarioFlags) fitStory(sc *scenario.Scenario, length time.Duration) (time.Duration, error) {
	if sc.Surge.Happens() {
		if f.cmd.Flags().Changed("for") {
			sc.Surge.Height = length
		}
		if err := sc.Check(); err != nil {
			return 0, usagef("--for: %v", err)
		}
		return sc.Surge.Ends(), nil
	}
	if sc.Lasts == 0 {
		return length, nil
	}
	if f.cmd.Flags().Changed("for") {
		if err := sc.Last(length); err != nil {
			return 0, usagef("--for: %v", err)
		}
	}
	return sc.Lasts + scenario.Epilogue, nil
}

// storyLoss returns an error if a story has lost a reading or missed a flood.
func storyLoss(s *check.Story) error {
	switch {
	case s == nil || s.RollCall == nil:
	case s.RollCall.Missing+s.RollCall.Wrong > 0:
		return fmt.Errorf("%d readings were missing or wrong in the end", s.RollCall.Missing+s.RollCall.Wrong)
	case slices.ContainsFunc(s.Floods, func(f check.Flood) bool { return f.Alarmed == 0 }):
		return errors.New("a flood raised no alarm")
	}
	return nil
}
