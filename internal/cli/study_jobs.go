package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"example.com/levee/internal/lab/study"
	"example.com/levee/internal/platform/pages"
)

// maxStudySeeds bounds --seeds.
const maxStudySeeds = 1000

// jobFlags choose the simulations of a study that can be spread over machines.
type jobFlags struct {
	seed                        uint64
	seeds, workers, part, parts int
	only                        string
	asJSON                      *bool
}

func (f *jobFlags) add(cmd *cobra.Command, seeds int, onlyUsage string) {
	f.asJSON = addJSONFlag(cmd)
	cmd.Flags().Uint64Var(&f.seed, "seed", 1, "the first seed")
	addSeedsFlags(cmd, &f.seeds, seeds, &f.workers)
	cmd.Flags().StringVar(&f.only, "only", "", onlyUsage)
	cmd.Flags().IntVar(&f.part, "part", 1, "run part `N` of --parts")
	cmd.Flags().IntVar(&f.parts, "parts", 1, "cut the study into `N` parts")
}

// choose returns the jobs of this part.
func (f *jobFlags) choose(all func(seed uint64, seeds int) []study.Job) (mine []study.Job, err error) {
	switch err := checkSeedsFlags(f.seeds, f.workers); {
	case err != nil:
		return nil, err
	case f.seeds > maxStudySeeds:
		return nil, usagef("--seeds %d: use at most %d", f.seeds, maxStudySeeds)
	case f.part < 1 || f.part > f.parts:
		return nil, usagef("--part %d: use 1 to --parts, which is %d", f.part, f.parts)
	}
	jobs := slices.DeleteFunc(all(f.seed, f.seeds), func(j study.Job) bool { return !strings.Contains(j.String(), f.only) })
	if len(jobs) == 0 {
		return nil, usagef("--only %q matches no case", f.only)
	}
	for i := f.part - 1; i < len(jobs); i += f.parts {
		mine = append(mine, jobs[i])
	}
	return mine, nil
}

// run simulates the jobs, or reads saved outcomes instead if there are any. It prints
// each outcome with --json, and otherwise what sum makes of them all.
func (f *jobFlags) run(cmd *cobra.Command, jobs []study.Job, saved []string, sum func(study.Masking) (fmt.Stringer, error)) (err error) {
	var outcomes study.Masking
	out := json.NewEncoder(cmd.OutOrStdout())
	take := func(o study.Outcome) error {
		outcomes = append(outcomes, o)
		if *f.asJSON {
			return out.Encode(o)
		}
		return nil
	}
	if len(saved) == 0 {
		meter := newMeter(cmd.ErrOrStderr(), float64(len(jobs)))
		pages.ForSimulations()
		err = study.RunMasking(cmd.Context(), jobs, f.workers, func(o study.Outcome) error {
			meter.Add(1)
			return take(o)
		})
	}
	for _, path := range saved {
		err = errors.Join(err, readOutcomes(path, take))
	}
	if err != nil {
		return err
	}
	tables, err := sum(outcomes)
	if !*f.asJSON {
		_, printing := fmt.Fprint(cmd.OutOrStdout(), tables)
		err = errors.Join(err, printing)
	}
	if n := outcomes.BrokenPromises(); err == nil && n > 0 {
		err = fmt.Errorf("%d broken promises", n)
	}
	return err
}

func readOutcomes(path string, take func(study.Outcome) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	in := json.NewDecoder(file)
	in.DisallowUnknownFields()
	for {
		var o study.Outcome
		if err := in.Decode(&o); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("%s is not the --json output of this study: %w", path, err)
		}
		if err := take(o); err != nil {
			return err
		}
	}
}
