# The map: where lines are kept, who pays for coordinates, and what the console asks

## The problem

"km 6.2" told nobody which town to evacuate, and `ogrinfo` found no geometry in any answer. At 5,000 subregions the console was a strip without names.
It also asked for every subregion's overview, node and silent sensor, whoever was looking. [A map decides nothing](places.md), so none of this may touch a label, a sensor or a flooded shard's speed.

## Lines are a setting

A stretch's line is thinned, packed into about 4 bytes a point, and put in the plan or in an amendment, beside the stretches. So it is confirmed, backed up and spread as they are, and no machine needs the file again.

| Option | Why not |
|---|---|
| The file, copied to each control machine | A second thing to keep alike, back up and restore. Two replicas with different files would post one event with two bodies |
| The whole line in the amendment | A revision has at most 1 MiB, and every storage node takes it over its narrow link. A survey has a point every metre |
| In each stretch of `/v1/status` | Consoles ask for that twice a second |

Subregions are spread evenly along the line, so the ends are exact. A line that is off by more than a factor of two is refused, since that is another feature.
The length also shows swapped axes where the numbers cannot: at 52° north, a line that runs east grows by three fifths when it is swapped. That misses lines which run diagonally, so `levee settings` prints both ends.

The made-up coast is a sum of eight waves in its heading, walked from one point, so growth moves nothing. It lies in the open Pacific and is marked, since an upgraded real network has it too until someone gives a line.

## Rows get coordinates on request

A flooded answer is copied from ready texts. `lat` and `lon` would add 33 bytes to a row of 90, and `levee up` always has a map, so every benchmark and old client would have paid.
Located rows therefore take the plain path. `go test ./internal/serve/export -bench Located`, for 30,000 rows on a busy EPYC core:

| JSON | CSV | Arrow | GeoJSON |
|--:|--:|--:|--:|
| 5.6 ms | 5.1 ms | 3.2 ms | 8.5 ms |

Ready texts for each subregion's 256 points would bring that near the unlocated cost. I did not build them: a GIS asks once a minute. Alarms and places are few, and always have coordinates.
They are worked out when an alarm is shown and are not recorded, so a corrected line corrects old alarms too.

## The console

| Library | |
|---|---|
| Leaflet 1.9.4 | Chosen. One file of 148 KB, SVG that the page's own styles colour, and the keyboard built in. It sets two constant strings as markup, which a policy of two lines lets pass |
| OpenLayers, MapLibre | Not tried. Both are several times the size. MapLibre needs WebGL and a worker, which a control room's remote desktop may lack |

Each state is one path with many pieces, and is redrawn only when its runs change. So the map has ten paths at any size, and not one for each subregion.
The whole network comes with 3,000 points, and what is in sight comes again with as many. Each point has its km, so the page places anything itself.

The short overview names subregions in runs. Listing "only the parts that are not well" was the first sketch, but in a surge that is a third of them.
The page turns the runs back into one cell for each subregion, so the signals have one code path at any width.

A request goes straight to its shard or a gateway only once that server has answered a probe. My first design tried the nearer server with the request itself. Behind a proxy, that would have stalled a poll for seconds, again and again.

## What the first looks found

- A caption that the map's edge cut short read "57.4 kPa" for 157.4. Marks are now measured, and one that does not fit whole is left out.
- When the overview failed, the whole map was dimmed, and with it the alarms that were still current. Now only the labels go, and the map says so.
- An alarm is a block, so a boil in a flood was titled with 10 km, and its Readings were those of 20 subregions. Both now go by the cells at its level.
- A page that had moved to a gateway broke, because a gateway's own status lists no control process. Only a real network of 20 shards showed that.

## What was not shown

No browser has seen 5,000 subregions with their sensors running. The largest real network had 5,000 subregions and 64 control processes and gateways, with storage and sensors in 250, on three starved cores.
The surge at 5,000 and 25,000 is made up in the browser, over a real plan and map.
