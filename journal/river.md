# A river for the simulator

## The problem

Each simulated reading is drawn on its own, so that a protocol gains nothing by guessing one from the last. That makes a question about change useless to try:
on a calm levee, 590 of 2,000 sensors "rose by 10 kPa in 15 minutes". Nor was there a water level for a gauge to show.

## The choice

A value must stay a pure function of the seed, the sensor, the place and the time. Two processes take the same slot while a sensor moves between machines, and a past is generated in any order.

| Option | Against it |
|---|---|
| A random walk for each sensor | It needs the values before. Sensors also walk, so a level that travels with one belongs to no place |
| The level of some minutes ago | A tide would arrive at full height, and a sudden rise as sudden |
| Diffusion across the levee | Sealed readings keep no position across it |
| **A first-order lag, solved in closed form** | One lag serves the whole levee |

A sine comes through such a lag smaller and later. A straight line comes through a fixed time late, once an exponential has died away, and that needs one number for each stage of the hydrograph.
A test steps through the equation a second at a time, and agrees to a twentieth of a kPa.

The offsets are drawn at posts 100 m apart, and mixed by a sine and a cosine, so their spread is the same between posts as at them.
Its default is 5 kPa and not the 12.92 of independent draws: with that, one place in a hundred would be over the limit for good, and alarm on a calm day.

The river is off by default. A test holds a checksum of the values without it against that of the release before.

## A wrong guess

The river's times first counted from the same moment as the scenario's. But that moment is known only once a past has been made, since the making takes real time.
So the past had a different river from the running sensors, and those gave two versions of its last readings: a calm network was `suspect` from its first second.
