# In an outage, a band was credited to where its sensor had last been

**Found** by a model that watched `levee latest --by place` and the console. Of 12 subregions, 4 to 9 lost their nodes, with a boil of 120 kPa in subregion 6.

**How it showed.** The calm length beside the boil climbed from 52 kPa to "last at 92". The highest sensors were listed up to 520 m from where they had measured.

**Cause.** A band has no position, so it was counted in the place of its sensor's last one. Sensors walk into a boil, and only then do their bands get out. [Three](outage-ranks-a-calm-place-first.md) [earlier](boil-in-an-outage-ranks-low.md) [fixes](seep-hides-a-boil-in-an-outage.md) had each added rules for when to believe that.

**Fix.** A place has only what is known to have been measured in it. A band counts there if its sensor cannot have left. Otherwise the sensor is *unlocated*, and the place keeps its last delivered value, with the age. A listed band has no km.
Bands that are too high for scatter are one more entry, `place unknown`, for their subregion. The test for that is the old one. The rules for sharing them among places are gone: neighbours that bear a band out, sensors that had been alarming for long, and places that explain bands.

The same story on real processes, once each, about a minute and four minutes into the outage:

| | 0.6.0, one minute in | Now, four minutes in |
|---|---|---|
| The boil | 119.8, as if present | Last at 119.2, 4m13s ago |
| `place unknown` | | 119.8, by 14 bands |
| The calm lengths beside it | Last at 61.0 and 55.2 | Last at 50.4 and 49.4 |

**What failed.** One figure for the unknown place, either present or last, was tried twice. The highest of many small groups of last words is about 15 kPa too high, so it passed for a silent boil while the boil was still heard. The entry now gives the present mean, and a markedly higher earlier one beside it, with its age.

**Cost.** A standing boil is listed twice in an outage: where it was, and as heard now. Sensors that cannot move give a boil its place only while they are heard. The entry can rank some 15 kPa too high, by such a group.

**Also.** With no node ever up, `latest` said that silent sensors were "last heard in" their homes. It now says only which subregions they are of.

**Tests.** `TestABandIsNotCreditedToWhereItsSensorWasLastLocated`, `TestTheLatestReadingsShowNoOldValueAsIfItWereNew`, and in a browser `TestConsoleClaimsNoPlaceShareOrFallInAnOutage`.
