// Package radiosim is the simulated IEEE 802.15.4 radios and the air between them:
// it decides who hears each frame, loses some, and meters the time that each
// radio is on. It does no I/O and reads no clock, and the same calls give the
// same results. One Medium can carry the whole levee, or each of several can
// carry a zone (see Border).
//
// # The model
//
// A sensor's radio sleeps for about 99% of the time. It wakes briefly in a slot that all share, for broadcasts, and
// in a slot of its own, for frames addressed to it. The schedule and the channels follow from the plan and GNSS
// time, so nobody negotiates them, and attackers know them. A sender covers its receiver's clock error with a
// wake-up signal. Storage nodes have mains power, and always listen.
//
// A frame is lost if its link fades, if it collides with one that is not 3 dB weaker, if its receiver is asleep, or
// if its sender finds no clear channel or has no budget left. Link acknowledgements can be lost too. Outside bursts,
// a frame of over 68 bytes is lost more often, as if each 68 were a frame of their own. A captured sensor never
// sleeps, and ignores its budget and battery.
//
// A meter counts all the time that each radio and flash is on. first_death_days is when the first battery would run
// out if the run's weather and traffic lasted. A sensor whose battery runs out is dead.
package radiosim
