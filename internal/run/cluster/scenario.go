package cluster

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/world/scenario"
)

// Create makes a scenario's network in a directory that holds none.
func Create(path string, sc *scenario.Scenario, o deploy.Options) (*deploy.Directory, error) {
	if len(sc.Changes) > 0 {
		return nil, errors.New("only the simulator takes a scenario's changes: on real processes, use 'levee grow' or 'levee settings set'")
	}
	if sc.Past.Length() > 0 && o.Fill == nil {
		return nil, errors.New("only a network on one machine can be given a past: use 'levee up --past'")
	}
	text, err := sc.YAML()
	if err != nil {
		return nil, err
	}
	n := deploy.Network{Config: sc.Config(0), ProcessPerSensor: sc.Deployment.SensorsPerProcess == 1, Scenario: text}
	n.Config.Standby, n.Config.Gateways = reserves(sc, n.Config, o.Hosts)
	n.Check = func(l deploy.Layout) error {
		for _, f := range sc.Faults {
			if err := checkFault(l, f); err != nil {
				return fmt.Errorf("the fault %q: %w", f, err)
			}
		}
		return nil
	}
	return deploy.Create(path, n, o)
}

// ReadScenario reads what the simulated field does.
func ReadScenario(d *deploy.Directory) (*scenario.Scenario, error) {
	sc, err := scenario.Load(d.File(deploy.ScenarioFile), scenario.Overrides{Established: true})
	if err == nil && !slices.Equal(sc.Config(0).Sensors, d.Plan.Origin().Sensors) {
		err = fmt.Errorf("%s has other sensors than %s: restore it from a backup", d.File(deploy.ScenarioFile), deploy.ManifestFile)
	}
	return sc, err
}

// CheckScenario fails if a directory's own scenario is missing or damaged. It opens no file that the scenario names.
func CheckScenario(d *deploy.Directory) error {
	text, err := os.ReadFile(d.File(deploy.ScenarioFile))
	if err == nil {
		_, err = scenario.Parse(d.File(deploy.ScenarioFile), text)
	}
	return err
}

// ReadField is the deploy.FieldReader of a cluster.
func ReadField(d *deploy.Directory) (f deploy.Field, err error) {
	sc, err := ReadScenario(d)
	if err != nil {
		return f, err
	}
	f.Neighbours = radios(d.Layout).Neighbours
	if f.Scenario, err = sc.YAML(); err == nil {
		f.WithoutSecrets, err = sc.WithoutSecrets().YAML()
	}
	return f, err
}
