package deploy

// Field is what a machine's share needs to know of the simulated field, which this package does not interpret.
type Field struct {
	// Scenario is the text of the scenario file. Only a machine with a control process gets it. The others get WithoutSecrets.
	Scenario, WithoutSecrets []byte
	// Neighbours returns the radio processes that one of them dials.
	Neighbours func(radio int) []int
}

// FieldReader reads a directory's Field.
type FieldReader func(*Directory) (Field, error)
