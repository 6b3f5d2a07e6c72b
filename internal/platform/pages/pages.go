// Package pages has the heap backed with huge pages. A process that touches thousands of
// sensors at random otherwise spends a tenth of its time walking page tables.
package pages

import (
	"runtime"
	"sync"
)

const (
	// Simulations get perCore for each that may run at once, up to most.
	perCore, most = 2 << 30, 32 << 30
	// A process of a cluster needs less than perSensor. With under fewSensors, rounding up would cost it more than it gains.
	perSensor, fewSensors = 20 << 10, 4000
)

// ForSimulations is for a process that runs whole networks.
var ForSimulations = sync.OnceFunc(func() { preferHuge(min(most, perCore*uint64(runtime.GOMAXPROCS(0)))) })

// ForSensors is for a process that is about to run or follow so many.
func ForSensors(count int) {
	if count >= fewSensors {
		preferHuge(perSensor * uint64(count))
	}
}
