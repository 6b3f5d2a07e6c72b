// Package rate estimates how fast readings are rising. Rules, alarms, series and
// metrics all take their rates from here. journal/rates-of-rise.md compares the alternatives.
//
// # The estimate that users see
//
// A rate is a fitted slope. It covers the last 2 minutes, or a longer step. If that shows no change, the window is
// doubled up to three times, while the readings lie on one line. It speaks for the sensors that still report, and
// those that drown fake no fall: a reading is compared with others of its ground or sensor. A single step's rate
// gets a wider margin instead, by the most that the absent sensors can have tilted it. There is no rate unless
// the last 2 minutes have a minute of readings, up to their end.
package rate
