# A logger's failed rows were read, and a code in rows out of order

**How it showed.** `999,ERR` on a rise, a last value repeated beside `ERR`, and `0,ERR` in a file with one `32767,ERR` were all replayed as measurements. So was 9999 between 320 and 330 mm, if a flood's row followed it in the file. A model that tested the operator's tools found them. The first and last were new since 0.5.0.

**Cause.** A failure voided only a 0, and one unknown code made that failure usual for the whole table. Codes were held against their neighbours in the file, not in time.

**Fix.** A bare failure in the instrument's only status voids any number. Another failure that no measurement has voids a 0 or a code, and in a status also a repeated value. Codes are judged in the order of time.

**A failed try.** At first any column called `Quality` or `Status` could void any number. A model that tested that fix had a thermometer's `Bad` take a whole flood out of a file, and a steady crest go beside the remark "levee failure". `ERR0` voided every row. It also had stale values read in a file whose newest row came first, and beside `NO_DATA`.

**Not chosen.** To void every number beside any word of failure would take a flood from a file whose status says `battery fault`, or `e` for an estimate.

**Cost.** A true value beside a bare `ERR` is a gap, as is a steady one beside a passing failure that blames the instrument.

**Test.** `TestOneOddRowHidesNoMisreading`.

**In a column of messages** a repeated value was still read beside `probe timeout`, since a steady crest beside "levee failure" must stay. The first try took any `error` or `timeout` for the instrument's, and a model that tested it lost a steady crest beside `modem timeout`. Now a failure voids a repeat only if it names nothing but the instrument, in a status too. A message must stand in a column that is named for messages, and in a row whose other channels have their numbers.

**Three more,** from a model that tested the operator's tools:

- Beside `E5`, or with a second column of status, one 32767 still passed for a measurement, and the failed zeros were read with it. The ends of 16-bit and 32-bit registers, with the point anywhere, now count as codes beside a failure. With no failure beside them they are read. Any other unknown code must still be listed under `missing`.
- Where joined files overlapped, a true 888 on a ramp had its own copy for a neighbour, and became a gap. Rows of one time now count once.
- A barometer's 0 left the whole absolute pressure, 110 kPa for 10. Air pressure of 0 or less is now a gap: `TestABarometersZeroIsAGap`.

**Smaller ones.** `NOK` and `offline` now void a 0 or a code, `320.0` repeats `320`, and 9999 alone on a ramp is a gap again, as in 0.5.0. So is a true 999 there.

**The fix hid a flood.** A model that tested the operator's tools had a column `state` go from `good` to `bad` and `failure` as the water rose, and the rise became gaps. 0.5.0 read it. Those words may describe the levee, unless the column's name says otherwise, as `probe_state` and `quality` do. Such a file is now refused with its line, and an established network reads the number as 0.5.0 did. A 0 or a code that alone has the word is still a gap. The cost is that an established network reads a failed probe's number beside `FAIL` under `status`. Test: `TestAVerdictThatMayBeTheLeveesHidesNoFlood`.

**More lost floods,** from a model that compared these fixes with 0.5.0. A barometer that gives departures from a standard pressure made gaps whenever it fell to 0 or below, as it does in a storm. Now only one that somewhere shows over 50 kPa does: `TestABarometerOfDeparturesHidesNoFlood`. `Error 0` voided a steady value, and now means no error. A true value beside a modem's bare `no signal`, or like a code beside `bad weather`, is still a gap. A failed probe's has the same bytes, and no fix was tried: `TestKnownIssueATrueValueBesideAFailureOfSomethingElseIsLost`.

**Open.** An unknown code beside `E5` is read, with the zeros that share its status. So is a stale value in the first rows, or beside `NOK` or `offline`, and any number beside an unknown status such as `KO`. A flood beside a failure of something else has the same bytes, so no fix was tried: `TestKnownIssueANumberBesideAVagueFailureIsRead`.
