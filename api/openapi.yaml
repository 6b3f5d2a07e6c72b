openapi: 3.0.3
info:
  title: Levee
  version: "1"
  description: >-
    Range queries over a levee's sensors. Every answer has a label that says whether readings are missing.
    Any control process or gateway takes any request, except that a backup or an import needs a control process.
    Times are RFC 3339 in UTC with milliseconds.
    Pressure is in kPa (gauge) and moisture in percent.
security: [{token: []}]
paths:
  /v1/readings:
    parameters: [{$ref: "#/components/parameters/era"}]
    get:
      operationId: readings
      summary: Readings in a range, with label, watermark and gaps
      parameters:
        - $ref: "#/components/parameters/kind"
        - $ref: "#/components/parameters/above"
        - $ref: "#/components/parameters/below"
        - $ref: "#/components/parameters/min"
        - $ref: "#/components/parameters/max"
        - $ref: "#/components/parameters/subregions"
        - $ref: "#/components/parameters/district"
        - $ref: "#/components/parameters/last"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/sensors"
        - $ref: "#/components/parameters/km"
        - $ref: "#/components/parameters/gaps"
        - $ref: "#/components/parameters/require"
        - name: format
          in: query
          description: Without it the answer is JSON, unless `Accept` prefers Arrow's media type.
          schema: {type: string, enum: [json, csv, arrow, geojson]}
        - &coordinates {name: coordinates, in: query, description: "Add `lat` and `lon` to each entry that has a `km` on the map.", schema: {type: boolean, enum: [true]}}
        - {name: keepable, in: query, description: "The answer, in JSON, is then a KeepableAnswer, which a note can keep. It may have 500,000 entries at most.", schema: {type: boolean, enum: [true]}}
      responses:
        "200": {$ref: "#/components/responses/Answer"}
        "409": {$ref: "#/components/responses/Answer"}
        "503": {$ref: "#/components/responses/StrandedAnswer"}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: readingsByForm
      summary: The same as GET, with any of its parameters in a form
      requestBody: {$ref: "#/components/requestBodies/Form"}
      responses:
        "200": {$ref: "#/components/responses/Answer"}
        "409": {$ref: "#/components/responses/Answer"}
        "503": {$ref: "#/components/responses/StrandedAnswer"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/readings/stream:
    parameters: [{$ref: "#/components/parameters/era"}]
    get:
      operationId: streamReadings
      summary: A standing query, as server-sent events
      description: >-
        `last` is required. The first event is `answer` (an Answer), then come `change` (a Change) as soon as anything is known,
        and `label` (a Labeling) twice a second. The events up to a label add up to an answer that keeps every promise.
        After 2 s without a label, show `unavailable`. A reader that falls behind is disconnected.
      parameters:
        - $ref: "#/components/parameters/kind"
        - $ref: "#/components/parameters/above"
        - $ref: "#/components/parameters/below"
        - $ref: "#/components/parameters/min"
        - $ref: "#/components/parameters/max"
        - $ref: "#/components/parameters/subregions"
        - $ref: "#/components/parameters/district"
        - $ref: "#/components/parameters/last"
        - $ref: "#/components/parameters/sensors"
        - $ref: "#/components/parameters/km"
        - $ref: "#/components/parameters/gaps"
        - {name: parts, in: query, description: "`all` has each label list every part, and the totals.", schema: {type: string, enum: [all]}}
        - {name: Last-Event-ID, in: header, description: "The `id` of the last label of an earlier stream, from any replica. What has been missed since comes under `late`, or is named in `missed`.", schema: {type: string, maxLength: 512}}
      responses:
        "200":
          description: The events, each with one line of JSON as its data. A label also has an `id`.
          content: {text/event-stream: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: streamReadingsByForm
      summary: The same as GET, with any of its parameters in a form
      requestBody: {$ref: "#/components/requestBodies/Form"}
      responses:
        "200":
          description: The events, each with one line of JSON as its data. A label also has an `id`.
          content: {text/event-stream: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/overview:
    parameters: [{$ref: "#/components/parameters/era"}]
    get:
      operationId: overview
      summary: A query's answer with each subregion's entries counted, not listed
      parameters:
        - $ref: "#/components/parameters/kind"
        - $ref: "#/components/parameters/above"
        - $ref: "#/components/parameters/below"
        - $ref: "#/components/parameters/min"
        - $ref: "#/components/parameters/max"
        - $ref: "#/components/parameters/subregions"
        - $ref: "#/components/parameters/district"
        - $ref: "#/components/parameters/last"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/sensors"
        - $ref: "#/components/parameters/km"
        - $ref: "#/components/parameters/gaps"
        - $ref: "#/components/parameters/require"
        - {name: by, in: query, description: Asks for a BriefOverview., schema: {type: string, enum: [district]}}
      responses:
        "200": {$ref: "#/components/responses/Overview"}
        "409": {$ref: "#/components/responses/Overview"}
        "503": {$ref: "#/components/responses/StrandedOverview"}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: overviewByForm
      summary: The same as GET, with any of its parameters in a form
      requestBody: {$ref: "#/components/requestBodies/Form"}
      responses:
        "200": {$ref: "#/components/responses/Overview"}
        "409": {$ref: "#/components/responses/Overview"}
        "503": {$ref: "#/components/responses/StrandedOverview"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/series:
    parameters: [{$ref: "#/components/parameters/era"}]
    get:
      operationId: series
      summary: Each subregion's readings summed up step by step, with a label for each step
      parameters:
        - {$ref: "#/components/parameters/kind"}
        - {$ref: "#/components/parameters/subregions"}
        - {$ref: "#/components/parameters/district"}
        - {$ref: "#/components/parameters/last"}
        - {$ref: "#/components/parameters/from"}
        - {$ref: "#/components/parameters/to"}
        - name: step
          in: query
          description: >-
            A duration, which is rounded up to whole reporting periods and counts from the network's start, unless a `zone` is given. Or weeks,
            months or years, as in `1w`, `3mo` and `1y`, which follow the calendar. By default, a round step that gives at most 360.
          example: 1m
          schema: {type: string}
        - name: zone
          in: query
          description: >-
            Steps end exactly at the hours and midnights of this zone, so a day may have 23 or 25 hours. It is a name, `UTC` or an offset such
            as `-05:00`. The step must then be whole minutes that divide a day, or whole days, weeks or months. A subregion may have 100,000.
          example: Europe/Amsterdam
          schema: {type: string}
        - {name: format, in: query, description: "CSV and Arrow are one table, with a row for each subregion and step, and a label in each.", schema: {type: string, enum: [json, csv, arrow], default: json}}
        - {name: above, in: query, description: "Count readings above this as `over`, instead of those beyond the alarm limits.", schema: {type: number}}
        - {name: below, in: query, description: Count readings below this as `over`., schema: {type: number}}
        - {$ref: "#/components/parameters/sensors"}
        - {$ref: "#/components/parameters/km"}
      responses:
        "200": {$ref: "#/components/responses/Series"}
        "503": {$ref: "#/components/responses/StrandedSeries"}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: seriesByForm
      summary: The same as GET, with any of its parameters in a form
      requestBody: {$ref: "#/components/requestBodies/Form"}
      responses:
        "200": {$ref: "#/components/responses/Series"}
        "503": {$ref: "#/components/responses/StrandedSeries"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/peaks:
    parameters: [{$ref: "#/components/parameters/era"}]
    get:
      operationId: peaks
      summary: Where a window was worst, by peak, time over the limit or rise
      description: The label and the parts are those of `/v1/readings` for all values, up to the watermark.
      parameters:
        - $ref: "#/components/parameters/kind"
        - $ref: "#/components/parameters/subregions"
        - $ref: "#/components/parameters/district"
        - $ref: "#/components/parameters/last"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - {name: by, in: query, schema: {type: string, enum: [peak, over, rise], default: peak}}
        - {name: top, in: query, description: Keep so many places. The default is all., schema: {type: integer, minimum: 1}}
        - {name: above, in: query, description: "The limit for the time over, in place of the upper alarm limit.", schema: {type: number}}
        - $ref: "#/components/parameters/sensors"
        - $ref: "#/components/parameters/km"
        - {name: format, in: query, schema: {type: string, enum: [json, csv], default: json}}
      responses:
        "200": {$ref: "#/components/responses/Peaks"}
        "503": {$ref: "#/components/responses/StrandedPeaks"}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: peaksByForm
      summary: The same as GET, with any of its parameters in a form
      requestBody: {$ref: "#/components/requestBodies/Form"}
      responses:
        "200": {$ref: "#/components/responses/Peaks"}
        "503": {$ref: "#/components/responses/StrandedPeaks"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/latest:
    parameters: [{$ref: "#/components/parameters/era"}]
    get:
      operationId: latest
      summary: Each sensor's newest reading, highest first, or the worst places and their trends
      description: >-
        The label, watermark, parts and gaps are those of `/v1/readings` for all values in the window. That is by default the two minutes,
        or four periods if longer, up to `to`. It must be at least a period and the lag.
      parameters:
        - $ref: "#/components/parameters/kind"
        - {name: top, in: query, description: Keep so many of each list. The default is all., schema: {type: integer, minimum: 1}}
        - {name: by, in: query, schema: {type: string, enum: [sensor, place], default: sensor}}
        - $ref: "#/components/parameters/subregions"
        - $ref: "#/components/parameters/district"
        - $ref: "#/components/parameters/sensors"
        - $ref: "#/components/parameters/km"
        - $ref: "#/components/parameters/last"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - {name: gaps, in: query, description: "`count` leaves `gaps` and `pending` empty.", schema: {type: string, enum: [all, count], default: all}}
        - $ref: "#/components/parameters/require"
        - {name: format, in: query, schema: {type: string, enum: [json, csv, geojson], default: json}}
        - *coordinates
        - {name: parts, in: query, description: "`none` leaves `subregions` empty, in JSON. The label and the census still cover them all.", schema: {type: string, enum: [none]}}
      responses:
        "200": {$ref: "#/components/responses/Latest"}
        "409": {$ref: "#/components/responses/Latest"}
        "503": {$ref: "#/components/responses/StrandedLatest"}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: latestByForm
      summary: The same as GET, with any of its parameters in a form
      requestBody: {$ref: "#/components/requestBodies/Form"}
      responses:
        "200": {$ref: "#/components/responses/Latest"}
        "409": {$ref: "#/components/responses/Latest"}
        "503": {$ref: "#/components/responses/StrandedLatest"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/proof:
    parameters: [{$ref: "#/components/parameters/era"}]
    get:
      operationId: proof
      summary: A signed answer with its evidence, for `levee verify`
      parameters:
        - $ref: "#/components/parameters/kind"
        - $ref: "#/components/parameters/above"
        - $ref: "#/components/parameters/below"
        - $ref: "#/components/parameters/min"
        - $ref: "#/components/parameters/max"
        - $ref: "#/components/parameters/subregions"
        - $ref: "#/components/parameters/district"
        - $ref: "#/components/parameters/last"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/sensors"
        - $ref: "#/components/parameters/km"
        - $ref: "#/components/parameters/gaps"
        - $ref: "#/components/parameters/require"
      responses:
        "200": {$ref: "#/components/responses/Proof"}
        "409": {$ref: "#/components/responses/Proof"}
        "503": {$ref: "#/components/responses/StrandedProof"}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: proofByForm
      summary: The same as GET, with any of its parameters in a form
      requestBody: {$ref: "#/components/requestBodies/Form"}
      responses:
        "200": {$ref: "#/components/responses/Proof"}
        "409": {$ref: "#/components/responses/Proof"}
        "503": {$ref: "#/components/responses/StrandedProof"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/export/readings:
    parameters: [{$ref: "#/components/parameters/era"}]
    get:
      operationId: exportReadings
      summary: One signed piece of an export, with the readings, gaps and labels of one answer
      description: >-
        Both `from` and `to` are required. Over 6,000,000 readings or 200,000 gaps get 400 with the type `urn:levee:too-many`.
        A window that the watermark has yet to pass gets 409 with the type `urn:levee:too-soon`.
        If it reaches into expired data, `expired` in `piece.json` says up to when.
        A piece of instruments has 1,000,000 rows at most, and waits only for the window to end.
      parameters:
        - {name: kind, in: query, required: true, schema: {type: string, enum: [pressure, moisture, instruments]}}
        - $ref: "#/components/parameters/subregions"
        - $ref: "#/components/parameters/district"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/export"
      responses:
        "200":
          description: Three Parquet files, and `piece.json` with their hashes and the Authority's signature.
          content: {application/zip: {schema: {type: string, format: binary}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/export/records:
    parameters: [{$ref: "#/components/parameters/era"}]
    get:
      operationId: exportRecords
      summary: The signed piece of an export that has its alarms and operator log. Both `from` and `to` are required
      description: >-
        A window that has yet to end gets 409 with the type `urn:levee:too-soon`. Ask for this piece after the readings.
        In `piece.json`, `unreachable` has the subregions whose alarms or actions may be lacking, and `unjudged` those of them
        whose late readings are about to be judged.
      parameters:
        - $ref: "#/components/parameters/subregions"
        - $ref: "#/components/parameters/district"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/export"
      responses:
        "200":
          description: Two Parquet files, and `piece.json` with their hashes and the Authority's signature.
          content: {application/zip: {schema: {type: string, format: binary}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/evidence:
    parameters: [{$ref: "#/components/parameters/era"}]
    get:
      operationId: evidence
      summary: The witnesses, challenges and replies about one missing reading
      parameters:
        - {name: sensor, in: query, required: true, schema: {type: integer, minimum: 0}}
        - {name: time, in: query, required: true, description: A gap's `from`., schema: {$ref: "#/components/schemas/Time"}}
        - {name: subregion, in: query, description: The gap's subregion. Without it the slot is sought wherever the sensor can have been., schema: {type: integer, minimum: 0}}
      responses:
        "200":
          description: What the control center holds.
          content: {application/json: {schema: {$ref: "#/components/schemas/Evidence"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/status:
    parameters: [{$ref: "#/components/parameters/era"}]
    get:
      operationId: status
      summary: The network's settings and the state of its storage nodes
      parameters:
        - {$ref: "#/components/parameters/subregions"}
        - {name: only, in: query, description: "`nodes` leaves `stretches` and `districts` empty. `own` does too, and asks no other process.", schema: {type: string, enum: [nodes, own]}}
        - {name: by, in: query, description: "Asks for the short form, which sums the nodes up by district. Its `stretches` and `districts` are empty, and it lists only the nodes and control processes that need attention: at most 100 nodes. With this or `only`, the nodes may be as they were half a second ago.", schema: {type: string, enum: [district]}}
        - {$ref: "#/components/parameters/district"}
      responses:
        "200":
          description: The status.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/servers:
    parameters: [{$ref: "#/components/parameters/era"}]
    get:
      operationId: servers
      summary: Where the control processes, standbys and gateways are
      responses:
        "200":
          description: Their base URLs.
          content: {application/json: {schema: {$ref: "#/components/schemas/Servers"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/alarms:
    parameters: [{$ref: "#/components/parameters/era"}]
    get:
      operationId: alarms
      summary: The alarms, open or closed, that touch the subregions and were open at some time in the window, if one is given
      parameters:
        - {$ref: "#/components/parameters/subregions"}
        - {$ref: "#/components/parameters/district"}
        - {$ref: "#/components/parameters/last"}
        - {$ref: "#/components/parameters/from"}
        - {$ref: "#/components/parameters/to"}
        - name: by
          in: query
          description: >-
            Asks for the short form, which takes no window, `id` or `before`. It counts the open alarms by district, and lists only
            the gravest of them, without their `history`: `limit`, or 20. Those that want an acknowledgement come first, and among equals the dangers.
            It is for screens, and may lack what one replica has confirmed in the last moment.
          schema: {type: string, enum: [district]}
        - {name: format, in: query, description: "`geojson` gives each alarm as a point and its lengths as lines. It does not go with `by`.", schema: {type: string, enum: [json, geojson]}}
        - {name: id, in: query, description: Only the alarm that has or includes this id., schema: {type: string}}
        - name: limit
          in: query
          description: >-
            The most closed alarms; by default all. Every page has all the open ones. Pages begin with the dangers that nobody
            has acknowledged. Then come the other unacknowledged alarms, and then the rest, each from the last to close.
          schema: {type: integer, minimum: 0}
        - {$ref: "#/components/parameters/before"}
      responses:
        "200":
          description: Each alarm is the trouble of one kind in one block of levee. They come oldest first.
          content: {application/json: {schema: {$ref: "#/components/schemas/Alarms"}}, application/geo+json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/alarms/{id}/ack:
    parameters: [{$ref: "#/components/parameters/era"}]
    post:
      operationId: acknowledgeAlarm
      summary: Record that an operator has seen an alarm
      parameters: [{$ref: "#/components/parameters/alarm"}]
      requestBody: {$ref: "#/components/requestBodies/AlarmNote"}
      responses:
        "200": {$ref: "#/components/responses/AlarmAction"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/alarms/{id}/clear:
    parameters: [{$ref: "#/components/parameters/era"}]
    post:
      operationId: clearAlarm
      summary: Close an alarm, and lift the flag from a proven cheat
      parameters: [{$ref: "#/components/parameters/alarm"}]
      requestBody: {$ref: "#/components/requestBodies/AlarmNote"}
      responses:
        "200": {$ref: "#/components/responses/AlarmAction"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rules:
    parameters: [{$ref: "#/components/parameters/era"}]
    get:
      operationId: rules
      summary: The danger rules in force
      parameters: [{name: district, in: query, description: Give only the rules of this district., schema: {type: string}}]
      responses:
        "200":
          description: The rules, with their defaults filled in.
          content: {application/json: {schema: {$ref: "#/components/schemas/Rules"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rules/trial:
    parameters: [{$ref: "#/components/parameters/era"}]
    get:
      operationId: tryRules
      summary: The danger alarms that some rules would have raised in a past window
      description: >-
        It changes nothing, and a viewer may ask. In each shard, the window's hours times the subregions may be 50,000. The rules may begin
        to stand 20,000 times.
      parameters:
        - name: rules
          in: query
          required: true
          description: "The whole list in JSON, as `/v1/rules/apply` takes it, or a reply of `/v1/rules`, of which only `rules` counts. `[]` stands for the default rules."
          example: '[{"above": 90, "share": 0.05, "count": 20}]'
          schema: {type: string}
        - $ref: "#/components/parameters/subregions"
        - $ref: "#/components/parameters/district"
        - $ref: "#/components/parameters/last"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
      responses:
        "200": {$ref: "#/components/responses/Trial"}
        "503": {$ref: "#/components/responses/StrandedTrial"}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: tryRulesByForm
      summary: The same as GET, with any of its parameters in a form
      requestBody: {$ref: "#/components/requestBodies/Form"}
      responses:
        "200": {$ref: "#/components/responses/Trial"}
        "503": {$ref: "#/components/responses/StrandedTrial"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rules/apply:
    parameters: [{$ref: "#/components/parameters/era"}]
    post:
      operationId: applyRules
      summary: Replace the danger rules of the network or a district. An empty list brings back the default ones, or in a district the network's.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [rules]
              properties:
                by: {type: string, maxLength: 100}
                comment: {type: string, maxLength: 1000}
                request_id: {$ref: "#/components/schemas/RequestID"}
                district: {type: string, description: "Whose rules these are. By default they are those of the token's district, or else the network's."}
                rules: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/Rule"}}
      responses:
        "200":
          description: The rules are on two disks. Control processes that were not reached get them when they are back.
          content: {application/json: {schema: {$ref: "#/components/schemas/Rules"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/instruments:
    parameters: [{$ref: "#/components/parameters/era"}]
    get:
      operationId: instruments
      summary: The fixed instruments that are declared, with how each stands
      parameters:
        - $ref: "#/components/parameters/names"
        - $ref: "#/components/parameters/quantity"
        - $ref: "#/components/parameters/subregions"
        - $ref: "#/components/parameters/district"
      responses:
        "200":
          description: The instruments, in the order of their names.
          content: {application/json: {schema: {$ref: "#/components/schemas/Instruments"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/instruments/readings:
    parameters: [{$ref: "#/components/parameters/era"}]
    get:
      operationId: instrumentReadings
      summary: Instruments' readings, with a label for each instrument and every missing reading
      description: Over 1,000,000 readings, missing ones and steps get 400 with the type `urn:levee:too-many`.
      parameters:
        - $ref: "#/components/parameters/names"
        - $ref: "#/components/parameters/quantity"
        - $ref: "#/components/parameters/subregions"
        - $ref: "#/components/parameters/district"
        - $ref: "#/components/parameters/last"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - {name: step, in: query, description: "Sum the readings up in steps of whole minutes that divide a day, or of days, weeks (`1w`), months (`1mo`) or years.", example: 1h, schema: {type: string}}
        - {name: zone, in: query, description: "The zone at whose hours and midnights the steps end.", example: Europe/Amsterdam, schema: {type: string, default: UTC}}
        - {name: format, in: query, description: "CSV has a row for each reading and each missing one, or for each step, with its label.", schema: {type: string, enum: [json, csv], default: json}}
      responses:
        "200":
          description: The answer.
          headers: {Levee-Label: {$ref: "#/components/headers/Label"}}
          content:
            application/json: {schema: {$ref: "#/components/schemas/InstrumentAnswer"}}
            text/csv: {schema: {type: string}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/instruments/stream:
    parameters: [{$ref: "#/components/parameters/era"}]
    get:
      operationId: instrumentStream
      summary: Follow instruments' readings in a window that slides
      description: >-
        Each second has an event `instruments`, whose data is an `InstrumentAnswer`. The first is whole. A later one has the whole answer's label,
        and only the instruments that have changed, each with its new readings and all of its gaps. The window may have 100,000 rows.
        After a break, open the stream again, and it begins with the whole window.
      parameters:
        - $ref: "#/components/parameters/names"
        - $ref: "#/components/parameters/quantity"
        - $ref: "#/components/parameters/subregions"
        - $ref: "#/components/parameters/district"
        - {name: last, in: query, required: true, description: The length of the window. A reading that comes later than that is not sent., example: 6h, schema: {type: string}}
      responses:
        "200":
          description: Server-sent events.
          content: {text/event-stream: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/instruments/schedules:
    parameters: [{$ref: "#/components/parameters/era"}]
    get:
      operationId: instrumentSchedules
      summary: How some instruments are declared, without their readings. A poster's token may ask this
      parameters: [{name: names, in: query, required: true, example: "river,well-1", schema: {type: string}}]
      responses:
        "200":
          description: The instruments.
          content: {application/json: {schema: {$ref: "#/components/schemas/InstrumentSchedules"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/instruments/apply:
    parameters: [{$ref: "#/components/parameters/era"}]
    post:
      operationId: applyInstruments
      summary: Declare instruments, or change those of the same names
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [instruments]
              properties:
                by: {type: string, maxLength: 100}
                comment: {type: string, maxLength: 1000}
                request_id: {$ref: "#/components/schemas/RequestID"}
                district: {type: string, description: "Where they all lie. By default that is the token's district, or else the whole network."}
                instruments: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/Instrument"}}
                prune: {type: boolean, description: Remove the others that lie there. Their readings are kept.}
      responses:
        "200":
          description: The change is on two disks.
          content: {application/json: {schema: {$ref: "#/components/schemas/InstrumentsApplied"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/instruments/post:
    parameters: [{$ref: "#/components/parameters/era"}]
    post:
      operationId: postReadings
      summary: Post instruments' readings. It needs a poster's or an operator's token
      description: >-
        The body has up to 100,000 readings in 4 MiB. One that begins with a bracket is SenML (RFC 8428), and any other is CSV with the
        columns `instrument`, `time` and `value`, or `time` and one for each instrument. A bad body gets 400 with its line, and none of it is stored.
        After any other failure, send it again.
      requestBody:
        required: true
        content:
          application/senml+json: {schema: &senml {type: array, items: {type: object}, example: [{n: river, t: 1800000000, v: 2.5}]}}
          application/json: {schema: *senml}
          text/csv: {schema: {type: string}}
      responses:
        "200":
          description: All of it is on two disks.
          content: {application/json: {schema: {$ref: "#/components/schemas/Posted"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/map:
    parameters: [{$ref: "#/components/parameters/era"}]
    get:
      operationId: map
      summary: The lines along which the subregions lie
      parameters:
        - $ref: "#/components/parameters/subregions"
        - $ref: "#/components/parameters/district"
        - {name: points, in: query, description: "Thin the lines to about so many points in all, beside their ends.", schema: {type: integer, minimum: 2}}
      responses:
        "200":
          description: The map, which a GIS opens as GeoJSON.
          content: {application/json: {schema: {$ref: "#/components/schemas/Map"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/settings:
    parameters: [{$ref: "#/components/parameters/era"}]
    get:
      operationId: settings
      summary: The part of the plan that can change. A change is signed with the root key, and sent to /v1/revisions/add.
      responses:
        "200":
          description: What this control process runs with.
          content: {application/json: {schema: {$ref: "#/components/schemas/Settings"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/webhook/secret:
    parameters: [{$ref: "#/components/parameters/era"}]
    get:
      operationId: webhookSecret
      summary: The key that signs the webhook's events, each a `Notice`. It needs the operator token.
      description: A process that may have missed a revocation answers 503.
      parameters:
        - {name: district, in: query, description: "Asks for the key of that district's webhook. A district's token gets only its own, also without this.", schema: {type: string}}
      responses:
        "200":
          description: The key, as Standard Webhooks libraries take it.
          content: {application/json: {schema: {$ref: "#/components/schemas/WebhookSecret"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/backup:
    parameters: [{$ref: "#/components/parameters/era"}]
    get:
      operationId: backup
      summary: A copy of this control process's store, which holds every log of its shard. It needs an operator's token.
      responses:
        "200":
          description: The store's files, and the process's revisions in `revisions.json` if it knows any.
          headers:
            Levee-Shard: {description: The shard whose store it is., schema: {type: integer}}
            Levee-Unsure: {description: The subregions of which the copy may lack something that was confirmed., schema: {type: string}}
          content: {application/x-tar: {}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/backup/pieces:
    parameters: [{$ref: "#/components/parameters/era"}]
    post:
      operationId: backupPieces
      summary: The same store in pieces, without those that the caller has. It changes nothing, and needs an operator's token.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                known: {type: string, format: byte, description: "The SHA-256 of each piece that need not be sent, one after another."}
      responses:
        "200":
          description: A file for each piece, in order and named by its SHA-256, and then `revisions.json` if the process knows any. That of a known piece is empty. `levee backup` fetches one for each shard.
          headers:
            Levee-Shard: {description: The shard whose store it is., schema: {type: integer}}
            Levee-Unsure: {description: The subregions of which the copy may lack something that was confirmed., schema: {type: string}}
          content: {application/x-tar: {}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/maintenance:
    parameters: [{$ref: "#/components/parameters/era"}]
    get:
      operationId: maintenance
      summary: The lone silent sensors, which raise no alarm, by the subregion where they were last heard
      parameters: [{$ref: "#/components/parameters/subregions"}, {$ref: "#/components/parameters/district"}]
      responses:
        "200":
          description: The sensors.
          content: {application/json: {schema: {$ref: "#/components/schemas/Sensors"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sensors:
    parameters: [{$ref: "#/components/parameters/era"}]
    get:
      operationId: sensors
      summary: Sensors, by home subregion and state
      parameters:
        - $ref: "#/components/parameters/subregions"
        - $ref: "#/components/parameters/district"
        - {name: state, in: query, schema: {type: string, enum: [any, reporting, silent, retired, revoked, spare], default: any}}
      responses:
        "200":
          description: The sensors.
          content: {application/json: {schema: {$ref: "#/components/schemas/Sensors"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sensors/{id}/retire:
    parameters: [{$ref: "#/components/parameters/era"}]
    post:
      operationId: retireSensor
      summary: Excuse a sensor's later slots, until it is enrolled or heard
      parameters: [{$ref: "#/components/parameters/sensor"}]
      requestBody: {$ref: "#/components/requestBodies/Note"}
      responses:
        "200": {$ref: "#/components/responses/Action"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sensors/{id}/enroll:
    parameters: [{$ref: "#/components/parameters/era"}]
    post:
      operationId: enrollSensor
      summary: Start expecting readings from a spare or retired sensor
      parameters: [{$ref: "#/components/parameters/sensor"}]
      requestBody: {$ref: "#/components/requestBodies/Note"}
      responses:
        "200": {$ref: "#/components/responses/Action"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sensors/{id}/revoke:
    parameters: [{$ref: "#/components/parameters/era"}]
    post:
      operationId: revokeSensor
      summary: Lock out a captured sensor for good. Its later slots are excused, and what it claims from now on is ignored
      parameters: [{$ref: "#/components/parameters/sensor"}]
      requestBody: {$ref: "#/components/requestBodies/Note"}
      responses:
        "200":
          description: The change is on two disks.
          content: {application/json: {schema: {$ref: "#/components/schemas/Revised"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/actions:
    parameters: [{$ref: "#/components/parameters/era"}]
    get:
      operationId: actions
      summary: The operator log of the shards that own the subregions, with every other shard's notes, within the window if one is given
      parameters:
        - {$ref: "#/components/parameters/subregions"}
        - {$ref: "#/components/parameters/district"}
        - {$ref: "#/components/parameters/last"}
        - {$ref: "#/components/parameters/from"}
        - {$ref: "#/components/parameters/to"}
        - {name: only, in: query, description: "Only notes, all but notes, or the actions that have a `revision`.", schema: {type: string, enum: [notes, actions, revisions]}}
        - {name: limit, in: query, description: So many of the newest; by default all., schema: {type: integer, minimum: 0}}
        - {$ref: "#/components/parameters/before"}
      responses:
        "200":
          description: The actions, oldest first.
          content: {application/json: {schema: {$ref: "#/components/schemas/Actions"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/kept:
    parameters: [{$ref: "#/components/parameters/era"}]
    get:
      operationId: kept
      summary: What there is of the answers that were kept with some actions
      parameters:
        - {name: ids, in: query, required: true, explode: false, description: Each action's `kept`., schema: {type: array, minItems: 1, maxItems: 200, items: {type: string}}}
      responses:
        "200":
          description: One for each id, in their order. It has `Levee-Degraded` if a control process that may have more did not answer.
          content: {application/json: {schema: {$ref: "#/components/schemas/KeptList"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/kept/{id}:
    parameters: [{$ref: "#/components/parameters/era"}]
    get:
      operationId: keptAnswer
      summary: The signed answer that was kept with an action, for `levee verify`
      description: It waits while the answer is being taken. The status is 404 if none is kept, and 503 if a control process that is out may have it.
      parameters:
        - {name: id, in: path, required: true, description: The action's `kept`., schema: {type: string}}
      responses:
        "200":
          description: If `kept.state` is `whole`, this has every field of an Answer too.
          content: {application/json: {schema: {$ref: "#/components/schemas/KeptAnswer"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/notes:
    parameters: [{$ref: "#/components/parameters/era"}]
    post:
      operationId: note
      summary: Add a note to the operator log
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [comment]
              properties:
                by: {type: string, maxLength: 100}
                comment: {type: string, maxLength: 1000}
                request_id: {$ref: "#/components/schemas/RequestID"}
                subregions: {type: string, description: What it is about; by default the whole levee., example: "3,Pump house"}
                keep: {type: string, description: "A condition. Its signed answer, for that place and the last 10 minutes, is kept with the note.", example: pressure > 80}
                ticket: {type: string, description: "In place of `keep`, an answer's `keepable.ticket`. That very answer is kept with the note."}
                shown: {allOf: [{$ref: "#/components/schemas/ShownAnswer"}], description: "In place of either, an answer that has no ticket. Its query is asked again, and the new answer is kept beside this."}
      responses:
        "200": {$ref: "#/components/responses/Action"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/report:
    parameters: [{$ref: "#/components/parameters/era"}]
    get:
      operationId: report
      summary: One HTML page with a window's timeline, peaks, labels and actions. The default window is the last 12 hours.
      parameters:
        - {$ref: "#/components/parameters/subregions"}
        - {$ref: "#/components/parameters/district"}
        - {$ref: "#/components/parameters/last"}
        - {$ref: "#/components/parameters/from"}
        - {$ref: "#/components/parameters/to"}
      responses:
        "200":
          description: The page. It loads nothing else, and has no script.
          content: {text/html: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}
  /metrics:
    parameters: [{$ref: "#/components/parameters/era"}]
    get:
      operationId: metrics
      summary: This process's Prometheus metrics
      responses:
        "200": {$ref: "#/components/responses/Text"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tokens:
    parameters: [{$ref: "#/components/parameters/era"}]
    get:
      operationId: tokens
      summary: The tokens that are good; needs an operator's
      responses:
        "200":
          description: The built-in tokens, then the named ones. No secret is kept.
          content: {application/json: {schema: {$ref: "#/components/schemas/Tokens"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tokens/add:
    parameters: [{$ref: "#/components/parameters/era"}]
    post:
      operationId: addToken
      summary: Make a token for one person or program. The operator log takes `by` from it
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/TokenRequest"}}}
      responses:
        "200":
          description: The token, which is on two disks.
          content: {application/json: {schema: {$ref: "#/components/schemas/NewToken"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tokens/{name}/revoke:
    parameters: [{$ref: "#/components/parameters/era"}]
    post:
      operationId: revokeToken
      summary: End a named token and its streams
      parameters: [{name: name, in: path, required: true, schema: {type: string}}]
      requestBody: {$ref: "#/components/requestBodies/Note"}
      responses:
        "200":
          description: The change is on two disks.
          content: {application/json: {schema: {$ref: "#/components/schemas/Revised"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/revisions:
    parameters: [{$ref: "#/components/parameters/era"}]
    get:
      operationId: revisions
      summary: Every change to the network, as it is signed; needs an operator's token
      responses:
        "200":
          description: The revisions, in order.
          content: {application/json: {schema: {$ref: "#/components/schemas/Revisions"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/revisions/add:
    parameters: [{$ref: "#/components/parameters/era"}]
    post:
      operationId: addRevisions
      summary: Publish revisions that the root key has signed, as `levee rekey` does. Any other gets 403
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Revisions"}}}
      responses:
        "200":
          description: They are on two disks.
          content: {application/json: {schema: {$ref: "#/components/schemas/Reach"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/import:
    parameters: [{$ref: "#/components/parameters/era"}]
    post:
      operationId: importSalvage
      summary: Take the readings in one line of a salvage file, as `levee import` does. Give the first line's fields with each
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                practice: {type: boolean, description: The disks were those of a copy for practice. That gets 409.}
                revisions: {type: array, items: {type: object, properties: {body: {type: string, format: byte}, signature: {type: string, format: byte}}}}
                batches: {type: array, items: {type: string, format: byte}}
                segments: {type: array, items: {type: string, format: byte}}
                posts: {type: array, items: {type: string, format: byte}, description: The batches that have instruments' readings.}
                onward: {type: string, format: byte, description: The one in the reply to the line before.}
      responses:
        "200":
          description: What has become of them. Send the same again until nothing is pending.
          content:
            application/json:
              schema:
                type: object
                required: [new, known, refused]
                properties:
                  pending: {type: array, items: {type: integer}, description: Subregions whose storage nodes have yet to prove that they hold the new readings.}
                  new: {type: integer, description: Sensors' readings that the network lacked.}
                  known: {type: integer, description: Readings that it had.}
                  left:
                    type: array
                    description: Genuine readings that cannot be taken.
                    items:
                      type: object
                      required: [sensor, subregion, time, value, kind, reason]
                      properties:
                        sensor: {type: integer}
                        subregion: {type: integer}
                        time: {$ref: "#/components/schemas/Time"}
                        value: {type: number}
                        km: {type: number}
                        kind: {type: string}
                        reason: {type: string}
                  posts:
                    type: object
                    description: The same for instruments' readings.
                    required: [new, known]
                    properties:
                      new: {type: integer}
                      known: {type: integer}
                      left:
                        type: array
                        items:
                          type: object
                          required: [instrument, time, unit, reason]
                          properties:
                            instrument: {type: string}
                            time: {$ref: "#/components/schemas/Time"}
                            value: {type: number, description: Absent if the instrument measured nothing.}
                            unit: {type: string}
                            reason: {type: string}
                      undeclared: {type: array, items: {$ref: "#/components/schemas/Instrument"}, description: "The lost network's declarations, where some of the readings show only under those."}
                  refused: {type: integer, description: "Reports, batches, segments and posts that are not genuine."}
                  unrepeated: {type: array, items: {$ref: "#/components/schemas/Action"}, description: The lost network's changes that this one has not made.}
                  onward: {type: string, format: byte, description: Says which batches lead to a sensor's revocation.}
        default: {$ref: "#/components/responses/Problem"}
  /healthz:
    get:
      operationId: health
      summary: Whether the process is running
      security: []
      responses:
        "200": {$ref: "#/components/responses/Text"}
        default: {$ref: "#/components/responses/Problem"}
  /readyz:
    get:
      operationId: readiness
      summary: Whether the process has caught up and reaches its storage nodes
      security: []
      responses:
        "200":
          description: It is ready. `Levee-Load` says `busy` if it has just refused work, or asks to be spared. Move no stream there.
          headers:
            Levee-Load: {$ref: "#/components/headers/Load"}
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}
  /openapi.yaml:
    get:
      operationId: openapi
      summary: This description
      security: []
      responses:
        "200": {description: The description., content: {application/yaml: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Problem"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: The viewer token may GET. POST needs the operator token.}
  parameters:
    export: {name: export, in: query, description: A random id that is the same for all the pieces of one export. It is signed with each., schema: {type: string, pattern: "^[A-Za-z0-9_-]{0,64}$"}}
    before: {name: before, in: query, description: The `more.before` of the last page. It needs a `limit`., schema: {type: string}}
    names: {name: names, in: query, description: Only these instruments., example: "river,well-1", schema: {type: string}}
    quantity: {name: quantity, in: query, description: Only instruments that measure this., example: level, schema: {type: string}}
    kind: {name: kind, in: query, required: true, schema: {$ref: "#/components/schemas/Kind"}}
    above: {name: above, in: query, description: Strict lower bound., schema: {type: number}}
    below: {name: below, in: query, description: Strict upper bound., schema: {type: number}}
    min: {name: min, in: query, description: Inclusive lower bound., schema: {type: number}}
    max: {name: max, in: query, description: Inclusive upper bound., schema: {type: number}}
    subregions: {name: subregions, in: query, description: "Numbers, inclusive ranges and names of stretches or districts; by default all.", example: "3,40-55", schema: {type: string}}
    district: {name: district, in: query, description: "The names of one or more districts, in place of `subregions`.", example: Harbour, schema: {type: string}}
    last: {name: last, in: query, description: "A window that ends now. Give this, or `from` and `to`.", example: 10m, schema: {type: string}}
    from: {name: from, in: query, description: The window begins after this time., schema: {$ref: "#/components/schemas/Time"}}
    to: {name: to, in: query, description: The window ends at this time. The default is now., schema: {$ref: "#/components/schemas/Time"}}
    sensors: {name: sensors, in: query, description: Only these sensors., example: "8101,8200-8210", schema: {type: string}}
    km: {name: km, in: query, description: Only readings taken in this range of distances along the levee. It rules out no gap in its subregions., example: 20.1-20.4, schema: {type: string}}
    gaps: {name: gaps, in: query, description: Also list missing readings that are proven out of range., schema: {type: string, enum: [all]}}
    require: {name: require, in: query, description: Give any other label status 409., schema: {type: string, enum: [complete]}}
    era:
      name: Levee-Era
      in: header
      description: The `era` of the client's cluster.json. If that is of a restored copy of this network, or of any restore that it does not descend from, the request is refused with 412.
      schema: {type: integer}
    alarm: {name: id, in: path, required: true, schema: {type: string}}
    sensor: {name: id, in: path, required: true, schema: {type: integer, minimum: 0}}
  headers:
    Label: {required: true, schema: {$ref: "#/components/schemas/Label"}}
    Watermark: {required: true, schema: {$ref: "#/components/schemas/Time"}}
    Load:
      description: Share queries among the replicas. With `leading`, leave this one out for a second, and with `starved` for ten.
      schema: {type: string, enum: [busy, leading, starved]}
    RoundTrip:
      description: The longest round trip to a storage node in milliseconds, if that is across a backhaul. Every answer takes about so long.
      schema: {type: integer}
    Degraded:
      description: Another replica may do better. If this process is cut off or cannot vouch for its subregions, an answer is unavailable, and any other reply may be short or old. If it is only behind a poor link, an answer may have any label.
      schema: {type: boolean}
    Doubts:
      description: "Why a reply is degraded, as a sum: 1 if no other server has confirmed the process's clock, 2 if that is wrong, 4 if the list may lack records, 8 if it lacks a shard that another replica may reach, 16 if the process is cut off, 32 if no storage node and no replica answers it, 64 if it hears no other process at all. An answer has only 8 and up, and 16 in place of 8 if it lacks the process's own shard too. Of two degraded replies, keep the one with the lower number. From 8 to 15, ask only the replicas of the same shard."
      schema: {type: integer}
  requestBodies:
    Form:
      description: For a list of sensors that is too long for a URL. It may have 2 MiB. A viewer may send it, and it changes nothing.
      content:
        application/x-www-form-urlencoded:
          schema: {type: object, properties: {sensors: {type: string}}, additionalProperties: {type: string}}
    AlarmNote:
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            properties:
              by: {type: string, maxLength: 100}
              comment: {type: string, maxLength: 1000}
              request_id: {$ref: "#/components/schemas/RequestID"}
              shown:
                description: From the alarm as it was listed. An acknowledgement then covers no more, and clearing one that has grown gives 409. Without it, so does clearing one that has asked again since it was acknowledged.
                type: object
                required: [raised, affected]
                properties:
                  raised: {$ref: "#/components/schemas/Time"}
                  affected: {$ref: "#/components/schemas/Numbers"}
                  asks: {type: string, description: "Without it, every ask up to `raised` counts as seen, even one that the list lacked."}
    Note:
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            properties:
              by: {type: string, maxLength: 100}
              comment: {type: string, maxLength: 1000}
              request_id: {$ref: "#/components/schemas/RequestID"}
  responses:
    Answer:
      description: The answer. The status is 409 if it is not complete and `require=complete` was given.
      headers:
        Levee-Readings: {description: "The number of readings, if they are so many that they are sent as they are made.", schema: {type: integer}}
        Levee-Label: {$ref: "#/components/headers/Label"}
        Levee-Watermark: {$ref: "#/components/headers/Watermark"}
        Levee-Degraded: {$ref: "#/components/headers/Degraded"}
        Levee-Round-Trip: {$ref: "#/components/headers/RoundTrip"}
        Levee-Load: {$ref: "#/components/headers/Load"}
      content:
        application/json: {schema: {$ref: "#/components/schemas/Answer"}}
        text/csv: {schema: {type: string, description: "One table, whose last record is `end`."}}
        application/geo+json: {schema: {$ref: "#/components/schemas/Features"}}
        application/vnd.apache.arrow.stream: {schema: {type: string, format: binary, description: "An Arrow IPC stream of one table, whose last record is `end`."}}
    Overview:
      description: The overview. The status is 409 if it is not complete and `require=complete` was given.
      headers:
        Levee-Label: {$ref: "#/components/headers/Label"}
        Levee-Watermark: {$ref: "#/components/headers/Watermark"}
        Levee-Degraded: {$ref: "#/components/headers/Degraded"}
        Levee-Round-Trip: {$ref: "#/components/headers/RoundTrip"}
        Levee-Load: {$ref: "#/components/headers/Load"}
      content: {application/json: {schema: {oneOf: [{$ref: "#/components/schemas/Overview"}, {$ref: "#/components/schemas/BriefOverview"}]}}}
    Series:
      description: The series.
      headers: &labelledHeaders
        Levee-Label: {$ref: "#/components/headers/Label"}
        Levee-Watermark: {$ref: "#/components/headers/Watermark"}
        Levee-Degraded: {$ref: "#/components/headers/Degraded"}
        Levee-Doubts: {$ref: "#/components/headers/Doubts"}
        Levee-Round-Trip: {$ref: "#/components/headers/RoundTrip"}
        Levee-Load: {$ref: "#/components/headers/Load"}
      content:
        application/json: {schema: {$ref: "#/components/schemas/Series"}}
        text/csv: {schema: {type: string}}
        application/vnd.apache.arrow.stream: {schema: {type: string, format: binary}}
    Peaks:
      description: The places.
      headers: *labelledHeaders
      content:
        application/json: {schema: {$ref: "#/components/schemas/Peaks"}}
        text/csv: {schema: {type: string}}
    Trial:
      description: The alarms that would have been raised.
      headers: *labelledHeaders
      content: {application/json: {schema: {$ref: "#/components/schemas/Trial"}}}
    Latest:
      description: The newest readings. The status is 409 if the label is not complete and `require=complete` was given.
      headers:
        Levee-Label: {$ref: "#/components/headers/Label"}
        Levee-Watermark: {$ref: "#/components/headers/Watermark"}
        Levee-Degraded: {$ref: "#/components/headers/Degraded"}
        Levee-Round-Trip: {$ref: "#/components/headers/RoundTrip"}
        Levee-Load: {$ref: "#/components/headers/Load"}
      content:
        application/json: {schema: {$ref: "#/components/schemas/Latest"}}
        text/csv: {schema: {type: string}}
        application/geo+json: {schema: {$ref: "#/components/schemas/Features"}}
    Proof:
      description: The proof. The status is 409 if the answer is not complete and `require=complete` was given.
      headers:
        Levee-Label: {$ref: "#/components/headers/Label"}
        Levee-Watermark: {$ref: "#/components/headers/Watermark"}
        Levee-Degraded: {$ref: "#/components/headers/Degraded"}
        Levee-Round-Trip: {$ref: "#/components/headers/RoundTrip"}
        Levee-Load: {$ref: "#/components/headers/Load"}
      content: {application/json: {schema: {$ref: "#/components/schemas/Proof"}}}
    StrandedAnswer:
      description: &stranded >-
        Ask another process. If `Levee-Label` is set, this one reaches no replica and no storage node, or not a shard that another replica may reach, and the body is its
        `unavailable` answer, which stands if no other process has a better one. Otherwise the body is a problem.
      headers: &strandedHeaders
        Retry-After: {schema: {type: integer}}
        Levee-Label: {schema: {$ref: "#/components/schemas/Label"}}
        Levee-Watermark: {schema: {$ref: "#/components/schemas/Time"}}
        Levee-Degraded: {$ref: "#/components/headers/Degraded"}
        Levee-Round-Trip: {$ref: "#/components/headers/RoundTrip"}
        Levee-Load: {$ref: "#/components/headers/Load"}
      content:
        application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
        application/json: {schema: {$ref: "#/components/schemas/Answer"}}
        text/csv: {schema: {type: string}}
        application/geo+json: {schema: {$ref: "#/components/schemas/Features"}}
        application/vnd.apache.arrow.stream: {schema: {type: string, format: binary}}
    StrandedOverview:
      description: *stranded
      headers: *strandedHeaders
      content:
        application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
        application/json: {schema: {oneOf: [{$ref: "#/components/schemas/Overview"}, {$ref: "#/components/schemas/BriefOverview"}]}}
    StrandedLatest:
      description: *stranded
      headers: *strandedHeaders
      content:
        application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
        application/json: {schema: {$ref: "#/components/schemas/Latest"}}
        text/csv: {schema: {type: string}}
        application/geo+json: {schema: {$ref: "#/components/schemas/Features"}}
    StrandedSeries:
      description: *stranded
      headers: *strandedHeaders
      content:
        application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
        application/json: {schema: {$ref: "#/components/schemas/Series"}}
        text/csv: {schema: {type: string}}
        application/vnd.apache.arrow.stream: {schema: {type: string, format: binary}}
    StrandedPeaks:
      description: *stranded
      headers: *strandedHeaders
      content:
        application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
        application/json: {schema: {$ref: "#/components/schemas/Peaks"}}
        text/csv: {schema: {type: string}}
    StrandedTrial:
      description: *stranded
      headers: *strandedHeaders
      content:
        application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
        application/json: {schema: {$ref: "#/components/schemas/Trial"}}
    StrandedProof:
      description: *stranded
      headers: *strandedHeaders
      content:
        application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
        application/json: {schema: {$ref: "#/components/schemas/Proof"}}
    Action:
      description: The action is on two disks. One is a storage node's, unless it is marked `awaits_storage`.
      content: {application/json: {schema: {$ref: "#/components/schemas/Action"}}}
    AlarmAction:
      description: The action is on two disks. One is a storage node's, unless it is marked `awaits_storage`.
      content: {application/json: {schema: {$ref: "#/components/schemas/AlarmAction"}}}
    Text:
      description: Plain text.
      content: {text/plain: {schema: {type: string}}}
    Problem:
      description: An RFC 9457 problem. 429 and 503 come with Retry-After. 412 refuses a later `Levee-Era`.
      headers:
        Retry-After: {schema: {type: integer}}
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
  schemas:
    Time: {type: string, format: date-time}
    Kind: {type: string, enum: [pressure, moisture]}
    Label: {type: string, enum: [complete, gaps-explained, suspect, unavailable]}
    Numbers: {type: array, items: {type: integer}}
    Unreachable:
      description: Subregions that the list may lack, because no control process of theirs answered, or the one that did is cut off, or has not read their records since it was last away.
      type: array
      items: {type: integer}
    Band:
      description: The values above the first edge, up to and including the second. An open end is null.
      type: array
      minItems: 2
      maxItems: 2
      items: {type: number, nullable: true}
    Problem:
      type: object
      required: [type, title, status, detail]
      properties:
        type: {type: string}
        title: {type: string}
        status: {type: integer}
        detail: {type: string, description: The cause and what to change.}
        everywhere: {type: boolean, description: "The shards themselves are overloaded. Wait, and do not ask another server."}
    Answer:
      type: object
      required: [label, watermark, from, to, started, query, network, totals, subregions, gaps, pending, readings]
      properties:
        label: {$ref: "#/components/schemas/Label"}
        watermark: {allOf: [{$ref: "#/components/schemas/Time"}], description: "As recent as this query's own slots allow, and never older than `lag`. It differs between queries, and can step back."}
        from: {$ref: "#/components/schemas/Time"}
        to: {$ref: "#/components/schemas/Time"}
        started: {allOf: [{$ref: "#/components/schemas/Time"}], description: When the network began. The label says nothing of earlier times.}
        query: {$ref: "#/components/schemas/Question"}
        network: {type: string, description: The id of the network that answered.}
        totals: {$ref: "#/components/schemas/Totals"}
        subregions: {type: array, items: {$ref: "#/components/schemas/Part"}}
        gaps: {type: array, items: {$ref: "#/components/schemas/Gap"}}
        pending: {type: array, items: {$ref: "#/components/schemas/Pending"}}
        readings: {type: array, items: {$ref: "#/components/schemas/Reading"}}
    Entries:
      type: object
      required: [gaps, pending, readings]
      properties:
        gaps: {type: array, items: {$ref: "#/components/schemas/Gap"}}
        pending: {type: array, items: {$ref: "#/components/schemas/Pending"}}
        readings: {type: array, items: {$ref: "#/components/schemas/Reading"}}
    Change:
      description: A stream's new entries. Take away those under `gone` first, since an entry that has altered is in both.
      allOf:
        - $ref: "#/components/schemas/Entries"
        - type: object
          required: [gone]
          properties:
            gone: {$ref: "#/components/schemas/Entries"}
            late: {allOf: [{$ref: "#/components/schemas/Entries"}], description: "Readings, and as `pending` their bands, that arrived after the window had passed them. After a break, also what the window passed meanwhile, with its other `gaps`. They are no part of the answer, and one may come twice."}
    Labeling:
      description: A stream's events so far add up to an answer that keeps every promise for a query sent at `asked`.
      type: object
      required: [label, watermark, from, to, asked, subregions]
      properties:
        label: {$ref: "#/components/schemas/Label"}
        watermark: {$ref: "#/components/schemas/Time"}
        from: {$ref: "#/components/schemas/Time"}
        to: {allOf: [{$ref: "#/components/schemas/Time"}], description: "`asked`, or the time of a newer entry that has been sent already."}
        asked: {$ref: "#/components/schemas/Time"}
        subregions: {type: array, description: "The parts that are not complete, or with `parts=all` all of them.", items: {$ref: "#/components/schemas/Part"}}
        retired: {type: object, description: "By subregion, the `retired` count of each complete part that has one and is not listed.", additionalProperties: {type: integer}}
        totals: {$ref: "#/components/schemas/Totals"}
        degraded: {type: boolean, description: "This control process has lost most of its storage nodes, so another may know better."}
        doubts: {type: integer, description: "With `degraded`, as the header `Levee-Doubts`: 8 if the process only lacks a shard that another replica may reach, 16 if it is cut off, 32 more if no storage node and no replica answers it, and 64 more if it hears no other process. Of two degraded streams, follow the one with the lower number."}
        resuming: {type: boolean, description: More of what the reader missed in its break is still to come.}
        missed:
          description: Readings of these subregions and times may have left the window unsent. Ask `/v1/readings` for them.
          type: object
          required: [subregions, from, to]
          properties:
            subregions: {type: array, items: {type: integer}}
            from: {$ref: "#/components/schemas/Time"}
            to: {$ref: "#/components/schemas/Time"}
    Question:
      description: The kind and the bounds that were asked for.
      type: object
      required: [kind, unit]
      properties:
        kind: {$ref: "#/components/schemas/Kind"}
        unit: {type: string, enum: [kPa, "%"]}
        sensors: {type: string}
        km: {type: string}
        above: {type: number}
        below: {type: number}
        min: {type: number}
        max: {type: number}
    Totals:
      description: The counts of all the parts together. A silent slot is in every part where its sensor can have been, but counts once here.
      type: object
      required: [expected, delivered, witnessed_only, silent, out_of_range]
      properties:
        expected: {type: integer}
        delivered: {type: integer}
        witnessed_only: {type: integer}
        silent: {type: integer}
        out_of_range: {type: integer}
    Part:
      description: One subregion's share. It counts slots of the query's kind and window up to the watermark, whatever their values.
      type: object
      required: [subregion, label, expected, delivered, witnessed_only, silent, out_of_range, retired]
      properties:
        subregion: {type: integer}
        label: {$ref: "#/components/schemas/Label"}
        reason: {type: string, description: Present unless the label is complete.}
        expected: {type: integer}
        delivered: {type: integer}
        witnessed_only: {type: integer}
        silent: {type: integer}
        out_of_range: {type: integer, description: Missing readings whose band proves that they do not belong.}
        retired: {type: integer, description: Sensors with slots that would be silent here but are excused by an operator's order. Those slots are not expected.}
        started: {type: string, format: date-time, description: Present if the subregion was added after the window began. It has no slot before then.}
    Gap:
      description: A missing or withheld reading, or a run of silence from `from` to `to` inclusive.
      type: object
      required: [sensor, subregion, from, to, cause, reason, witnesses]
      properties:
        sensor: {type: integer}
        subregion: {type: integer}
        from: {$ref: "#/components/schemas/Time"}
        to: {$ref: "#/components/schemas/Time"}
        cause: {type: string, enum: [withheld, lost-in-transit, undetermined]}
        reason: {type: string}
        band: {$ref: "#/components/schemas/Band"}
        witnesses: {type: integer}
        recovered: {type: boolean, description: "The withheld reading's value is known all the same. Unless it is out of range, it is among the readings too."}
        value: {type: number, description: "Present if it is withheld. One that is outside the query's km is not among the readings, so it is not `recovered`."}
        km: {type: number, description: Where the sensor was last known to be.}
        out_of_range: {type: boolean, description: Only `gaps=all` lists this entry.}
    Pending:
      description: An in-range digest newer than the watermark, whose reading has not arrived.
      type: object
      required: [sensor, subregion, time, band]
      properties:
        sensor: {type: integer}
        subregion: {type: integer}
        time: {$ref: "#/components/schemas/Time"}
        band: {$ref: "#/components/schemas/Band"}
        km: {type: number, description: Where the sensor was last known to be.}
    Reading:
      type: object
      required: [sensor, subregion, time, value]
      properties:
        sensor: {type: integer}
        subregion: {type: integer}
        time: {$ref: "#/components/schemas/Time"}
        value: {type: number}
        km: {type: number, description: Where it was taken along the levee.}
    BriefOverview:
      type: object
      required: [label, watermark, from, to, started, query, network, totals, by_district]
      properties:
        label: {$ref: "#/components/schemas/Label"}
        watermark: {$ref: "#/components/schemas/Time"}
        from: {$ref: "#/components/schemas/Time"}
        to: {$ref: "#/components/schemas/Time"}
        started: {$ref: "#/components/schemas/Time"}
        query: {$ref: "#/components/schemas/Question"}
        network: {type: string}
        totals: {$ref: "#/components/schemas/Totals"}
        by_district: {type: array, items: {$ref: "#/components/schemas/DistrictSummary"}}
    DistrictSummary:
      description: It names subregions in runs, such as "0-249,260".
      type: object
      required: [district, subregions, label, labels, matches]
      properties:
        district: {type: string, description: It is empty for the subregions that are in none.}
        subregions: {type: string}
        label: {$ref: "#/components/schemas/Label"}
        labels: {type: object, additionalProperties: {type: string}, description: The subregions with each label but complete.}
        matches: {type: integer, description: "The readings in range, and those that may be by their band."}
        highest: {type: number}
        highest_in: {type: integer, description: The subregion of the highest reading.}
        widespread: {type: string, description: Those in which a tenth or more of the slots match.}
        silent: {type: string, description: Those with any silent slot.}
        dark: {type: string, description: "Those that are unavailable, mostly silent, or have only retired sensors."}
        retired: {type: string, description: Those with any retired sensor.}
    Overview:
      type: object
      required: [label, watermark, from, to, started, query, network, totals, subregions]
      properties:
        label: {$ref: "#/components/schemas/Label"}
        watermark: {$ref: "#/components/schemas/Time"}
        from: {$ref: "#/components/schemas/Time"}
        to: {$ref: "#/components/schemas/Time"}
        started: {$ref: "#/components/schemas/Time"}
        query: {$ref: "#/components/schemas/Question"}
        network: {type: string, description: The id of the network that answered.}
        totals: {$ref: "#/components/schemas/Totals"}
        subregions: {type: array, items: {$ref: "#/components/schemas/Summary"}}
    Summary:
      allOf:
        - $ref: "#/components/schemas/Part"
        - type: object
          required: [readings, pending, gaps, banded_gaps, recovered, highest, lowest, newest]
          properties:
            readings: {type: integer}
            pending: {type: integer}
            gaps: {type: integer}
            banded_gaps: {type: integer, description: Gaps whose band shows that the reading may be in range.}
            recovered: {type: integer, description: Banded gaps that are among the readings too.}
            highest: {type: number, nullable: true}
            lowest: {type: number, nullable: true}
            newest: {type: string, format: date-time, nullable: true}
    Latest:
      type: object
      required: [label, watermark, from, to, started, query, network, totals, limits, census, subregions, places, gaps, pending, silent, sensors]
      properties:
        label: {$ref: "#/components/schemas/Label"}
        watermark: {$ref: "#/components/schemas/Time"}
        from: {$ref: "#/components/schemas/Time"}
        to: {$ref: "#/components/schemas/Time"}
        started: {$ref: "#/components/schemas/Time"}
        query: {$ref: "#/components/schemas/Question"}
        network: {type: string, description: The id of the network that answered.}
        totals: {$ref: "#/components/schemas/Totals"}
        limits: {$ref: "#/components/schemas/Limits"}
        census: {$ref: "#/components/schemas/Census"}
        subregions: {type: array, items: {$ref: "#/components/schemas/LatestPart"}}
        places:
          type: array
          description: With `by=place`, worst first. `top` keeps so many, and so many again in which most sensors are silent or none reports.
          items: {$ref: "#/components/schemas/Place"}
        gaps: {type: array, items: {$ref: "#/components/schemas/Gap"}}
        pending: {type: array, items: {$ref: "#/components/schemas/Pending"}}
        silent: {type: array, description: "The silent sensors, in the order of `sensors`.", items: {$ref: "#/components/schemas/LastReading"}}
        sensors: {type: array, description: "Without `by=place`, the reporting sensors, highest first. A band ranks by its upper edge.", items: {$ref: "#/components/schemas/LastReading"}}
    Census:
      type: object
      description: Counts sensors, listed or not, each where it was last heard. Those of a shard that did not answer are lacking.
      required: [reporting, over, silent, retired, revoked]
      properties:
        reporting: {type: integer}
        over: {type: integer, description: Reporting sensors whose newest value or band is beyond an alarm limit.}
        silent: {type: integer}
        retired: {type: integer}
        revoked: {type: integer}
        unlocated: {type: integer, description: "Only in a place, and apart from `reporting`: sensors that were last located there, but whose newest reading is a band that does not speak for it."}
    LatestPart:
      allOf:
        - $ref: "#/components/schemas/Part"
        - type: object
          required: [gaps, census]
          properties:
            gaps: {type: integer}
            census: {$ref: "#/components/schemas/Census"}
    LastReading:
      type: object
      description: The newest that is known of a sensor, by when it was taken. It may be from before the window.
      required: [sensor, subregion, state, time, age_seconds, value]
      properties:
        sensor: {type: integer}
        subregion: {type: integer, description: "Where it was taken, or the sensor's home."}
        state: {type: string, enum: [reporting, silent], description: "Silent if nothing is known of the last slot that it owed by the watermark, nor of a later one."}
        unheard: {type: boolean, description: "It is silent, but may well work, since its subregion is unavailable."}
        time: {type: string, format: date-time, nullable: true, description: "Null if no reading is on record: it was never heard, or its last has expired."}
        age_seconds: {type: number, nullable: true, description: From `time` to the reply's `to`.}
        value: {type: number, nullable: true, description: "Null if the reading has expired, or was only witnessed."}
        band: {$ref: "#/components/schemas/Band"}
        km: {type: number, description: "Where it was taken. A band has none, unless its sensor cannot have moved."}
        delivered:
          type: object
          description: With a `band`, the last reading that did arrive, unless over 32 were witnessed since.
          required: [time, value, km]
          properties:
            km: {type: number}
            time: {$ref: "#/components/schemas/Time"}
            value: {type: number}
    Place:
      type: object
      description: A subregion, or a length of one whose readings differ markedly from the rest. A band counts as its middle.
      required: [km, subregion, label, census, mean, highest, silent_mean, direction]
      properties:
        km: {type: object, required: [from, to], properties: {from: {type: number}, to: {type: number}}}
        subregion: {type: integer}
        stretches: {type: array, items: {type: string}}
        label: {$ref: "#/components/schemas/Label"}
        census: {$ref: "#/components/schemas/Census"}
        mean: {type: number, nullable: true, description: Of the reporting sensors' newest readings.}
        highest: {type: number, nullable: true}
        silent_mean: {type: number, nullable: true, description: "Of the last that the silent and unlocated sensors measured here. Where those are most, the place ranks by it, and readings that got out only because they are alarming count here and not in `mean`."}
        silent_time: {allOf: [{$ref: "#/components/schemas/Time"}], description: When the newest reading of `silent_mean` was taken.}
        place_unknown: {type: boolean, description: "This is high ground somewhere in the subregion, known only by bands, as in an outage. `km` is the whole subregion, whose other places have counted its sensors too. It has a `silent_mean`, and ranks by that, if earlier bands were markedly higher than any heard now."}
        silent_boil: {type: boolean, description: "No sensor still reads about as much as the `silent_mean` of a `place_unknown`."}
        direction: {type: string, enum: [rising, falling, steady, unclear], description: That of the `rate`. It is unclear if there is none.}
        rate: {$ref: "#/components/schemas/Rate"}
        location: {$ref: "#/components/schemas/Location"}
        protects: {$ref: "#/components/schemas/Protects"}
        stretch_km: {$ref: "#/components/schemas/StretchKM"}
    Location:
      description: A point on the crest, in degrees of WGS 84. It is at an alarm's peak, or else at the middle.
      type: object
      required: [lat, lon]
      properties:
        lat: {type: number}
        lon: {type: number}
        made_up: {type: boolean, description: "No stretch has a line, so this is on a coast that does not exist."}
    Protects: {type: array, items: {type: string}, description: "What lies behind it, by the stretches that hold any of it."}
    StretchKM:
      description: Its length by the marker posts of each stretch that has a `km` of its own.
      type: array
      items: {type: object, required: [stretch, from, to], properties: {stretch: {type: string}, from: {type: number}, to: {type: number}}}
    Features:
      description: >-
        A GeoJSON FeatureCollection. Each feature has a `record` and a `label`. The first is the `answer`. Then come each `subregion`,
        the lengths that are `unavailable` or `silent`, and each `place`, `gap`, `pending`, `reading` or `sensor`.
      type: object
      required: [type, label, watermark, features]
      properties:
        type: {type: string, enum: [FeatureCollection]}
        label: {$ref: "#/components/schemas/Label"}
        watermark: {$ref: "#/components/schemas/Time"}
        features: {type: array, items: {type: object, required: [type, geometry, properties]}}
    Map:
      description: A GeoJSON FeatureCollection. A subregion that no line covers has no coordinates.
      type: object
      required: [type, made_up, length, features]
      properties:
        type: {type: string, enum: [FeatureCollection]}
        made_up: {type: boolean, description: "No stretch has a line, so the levee is drawn along a coast that does not exist."}
        length: {type: number, description: "A subregion's, in metres."}
        features:
          type: array
          items:
            type: object
            required: [type, properties, geometry]
            properties:
              type: {type: string, enum: [Feature]}
              geometry: {type: object, description: A LineString.}
              properties:
                type: object
                required: [first_subregion, last_subregion, km]
                properties:
                  stretch: {type: string}
                  first_subregion: {type: integer}
                  last_subregion: {type: integer}
                  km: {type: array, items: {type: number}, description: The network's km at each point of the line.}
    Proof:
      allOf:
        - $ref: "#/components/schemas/Answer"
        - type: object
          required: [proof]
          properties:
            proof: {type: object, description: The signature and the evidence.}
    Evidence:
      type: object
      required: [sensor, subregion, time, witnesses, replies]
      properties:
        sensor: {type: integer}
        subregion: {type: integer}
        time: {$ref: "#/components/schemas/Time"}
        band: {$ref: "#/components/schemas/Band"}
        value: {type: number, description: Present if the reading was withheld.}
        witnesses: {$ref: "#/components/schemas/Numbers"}
        replies: {type: array, items: {$ref: "#/components/schemas/Reply"}}
        batch: {type: string, format: byte, description: The signed batch that holds a withheld reading.}
        others:
          description: Further missing or withheld versions that the sensor gave of the same slot.
          type: array
          items: {$ref: "#/components/schemas/Evidence"}
    Reply:
      description: A storage node's signed statement that lacks the reading.
      type: object
      required: [node, incarnation, challenge, from, to, rows, signed]
      properties:
        node: {type: integer}
        incarnation: {type: string}
        challenge: {type: boolean}
        from: {$ref: "#/components/schemas/Time"}
        to: {$ref: "#/components/schemas/Time"}
        rows: {type: integer}
        signed: {type: string, format: byte}
    Status:
      type: object
      required: [control, version, disk_free_bytes, disk_size_bytes, damaged_stores, role, now, watermark, start, clock, subregions, sensors, period_seconds, length, width, limits, stretches, districts, nodes, controls]
      properties:
        edition: {type: integer, description: "That of the settings. The stretches, districts and map change only when it does."}
        control: {type: integer, description: "The control process that answered, or -1 if a gateway did."}
        gateway: {type: integer, description: "The gateway that answered, if one did."}
        gateways: {type: array, items: {$ref: "#/components/schemas/Gateway"}, description: Absent if a control process has answered about its own shard and those beside it.}
        version: &version {type: string, description: "That of the process's levee binary. This and the next three are empty or 0 until it has been heard."}
        disk_free_bytes: &diskFree {type: integer, description: Space left for its store.}
        disk_size_bytes: &diskSize {type: integer, description: Size of the file system that holds its store.}
        damaged_stores: &damagedStores {type: integer, description: "Damaged stores that it has set aside, and nobody has removed."}
        salvage_file: {type: boolean, description: "Absent, since only a storage node can have one."}
        troubles: &troubles {type: array, items: {type: string, enum: [log, output, names, buffers, certificate, webhook, kept]}, description: "The things outside the process that are failing it, if any. It runs on regardless."}
        backhaul_sent_bytes: &noBackhaul {type: integer, description: "Absent, since a control process has no backhaul. Each of `nodes` has its own."}
        backhaul_received_bytes: *noBackhaul
        role: {type: string, enum: [operator, viewer]}
        linkless: {type: boolean, description: "Most of its storage nodes have no link to this process itself. It may still answer through a replica."}
        unlinked: {type: array, items: {type: integer}, description: "Those of its storage nodes that have none, whichever subregions were asked for."}
        token_district: {type: string, description: The district that the request's token is limited to.}
        token_expires: {$ref: "#/components/schemas/Time"}
        token_name: {type: string, description: "The name of the request's token, if it has one."}
        now: {$ref: "#/components/schemas/Time"}
        watermark: {allOf: [{$ref: "#/components/schemas/Time"}], description: "`now` less `lag`: the oldest watermark that an answer can have."}
        start: {$ref: "#/components/schemas/Time"}
        clock: {$ref: "#/components/schemas/ClockStatus"}
        subregions: {type: integer}
        sensors: {type: integer}
        period_seconds: {type: number}
        length: {type: number}
        width: {type: number}
        limits: {type: object, additionalProperties: {$ref: "#/components/schemas/Limits"}}
        stretches: {type: array, items: {$ref: "#/components/schemas/Stretch"}}
        districts: {type: array, items: {$ref: "#/components/schemas/District"}}
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
        controls: {type: array, items: {$ref: "#/components/schemas/Control"}}
        on_standby: {type: array, items: {type: integer}, description: The shards whose standbys are awake.}
        no_standby_left: {type: array, items: {type: integer}, description: "Those, and the shards whose standbys are down."}
        webhook: {$ref: "#/components/schemas/Webhook"}
        by_district: {type: array, items: {$ref: "#/components/schemas/DistrictStatus"}, description: Only in the short form.}
        control_states: {type: object, additionalProperties: {type: integer}, description: "Only in the short form: the control processes, counted by state."}
    Gateway:
      type: object
      required: [gateway, url, state]
      properties:
        gateway: {type: integer}
        url: {type: string}
        state: {type: string, enum: [up, not-ready, down, unknown]}
        reason: {type: string}
    Servers:
      description: Any of them takes any request. One about a shard, or two side by side, is served soonest by the first of those, and a wider read by a gateway.
      type: object
      required: [control, shard_size, replicas, standbys, gateways]
      properties:
        control: {type: array, items: {type: string}, description: "`replicas` for each shard in turn."}
        shard_size: {type: integer, description: The subregions of a shard.}
        replicas: {type: integer}
        standbys: {type: array, items: {type: string}, description: "By shard, if there are any."}
        gateways: {type: array, items: {type: string}, description: By number.}
    DistrictAlarms:
      type: object
      required: [district, subregions, open, unacknowledged, kinds]
      properties:
        district: {type: string, description: "Empty for the subregions that are in none, and for the alarms about control processes."}
        subregions: {type: string, description: "Those of its subregions that were asked about, such as `0-249`."}
        affected: {type: string, description: Those that an open alarm covers.}
        open: {type: integer}
        unacknowledged: {type: integer}
        kinds: {type: object, additionalProperties: {type: integer}, description: "The open alarms, counted by kind."}
    DistrictStatus:
      type: object
      required: [district, subregions, nodes]
      properties:
        district: {type: string, description: Empty for the subregions that are in none.}
        subregions: {type: string, description: "Those of its subregions that were asked about, such as `0-249`."}
        nodes: {type: object, additionalProperties: {type: integer}, description: "Their storage nodes, counted by state."}
        unwell: {type: string, description: "The subregions whose nodes are not up, lack a copy or disk space, have troubles, or have had readings dropped."}
    ClockStatus:
      description: How this control process's clock compares with the sensors' and the other servers'. Unless it is in step, the process answers no queries.
      type: object
      required: [state, offset_seconds]
      properties:
        state: {type: string, enum: [in-step, slow, fast, unchecked]}
        reason: {type: string}
        offset_seconds: {type: number, description: "About how far a slow or fast clock is ahead, and otherwise 0."}
    Limits:
      description: Values below `low` or above `high` are alarming.
      type: object
      required: [low, high]
      properties:
        low: {type: number, nullable: true}
        high: {type: number, nullable: true}
    Node:
      type: object
      required: [subregion, state, incarnation, audited, copies, challenges, inquiries, version, disk_free_bytes, disk_size_bytes, damaged_stores]
      properties:
        subregion: {type: integer}
        state: {type: string, enum: [up, down, catching-up, impaired, unknown]}
        reason: {type: string}
        incarnation: {type: string}
        audited: {$ref: "#/components/schemas/Time"}
        newest: {$ref: "#/components/schemas/Time"}
        originals_from: {$ref: "#/components/schemas/Time"}
        copies: {type: integer}
        challenges: {type: integer}
        inquiries: {type: integer}
        dropped: {type: integer, description: "The sum of `dropped` over the sensors whose home is the subregion."}
        version: *version
        disk_free_bytes: *diskFree
        disk_size_bytes: *diskSize
        damaged_stores: *damagedStores
        salvage_file: {type: boolean, description: "An upgrade has left a salvage file on its machine, and nobody has removed it."}
        troubles: *troubles
        backhaul_sent_bytes: {type: integer, description: "IP bytes that it has sent on its backhaul since it started, with headers and handshakes. Absent until it has been heard."}
        backhaul_received_bytes: {type: integer, description: The same for what it has received.}
    # In OpenAPI 3.0 no reference can be made nullable, so Alarm repeats this schema through the anchors.
    RequestID:
      description: Any unique text. If a note or an action on an alarm or a sensor is sent again with the same one, to any control process, the operator log shows it once, whatever its `by` and `comment`. Only a note with another comment is another request. A repeat covers no more of an alarm than the first try, and undoes no later rules.
      type: string
      maxLength: 64
    Action:
      type: object
      required: &actionRequired [at, what, subject, by, comment]
      properties: &actionProperties
        at: {$ref: "#/components/schemas/Time"}
        what: {type: string, enum: [ack, clear, retire, enroll, revoke, withdraw, rules, note, instruments, add-token, revoke-token, rotate-token, rekey, replace-root, add-host, change-host, remove-host, move, settings, grow]}
        subject: {type: string}
        by: {type: string}
        comment: {type: string}
        request_id: {$ref: "#/components/schemas/RequestID"}
        revision: {type: integer, description: "Its number, if it changed the network's keys, tokens or machines."}
        kept: {type: string, description: "The id of the answer that was to be kept with it: see `/v1/kept`."}
        pending: {type: boolean, description: "In the operator log: it is in force but unconfirmed, and may be lost with one disk."}
        awaits_storage: {type: boolean, description: "In the reply: it is in force, but storage is out. Only two control disks have it until storage is back."}
        date_unconfirmed: {type: boolean, description: "In the reply: no sensor's report has confirmed the servers' clocks since they started or jumped, so `at` may be wrong."}
    AlarmAction:
      type: object
      required: *actionRequired
      properties:
        <<: *actionProperties
        alarm: {allOf: [{$ref: "#/components/schemas/Alarm"}], description: "What the action has covered, if the request had no `shown`."}
    EntryCounts:
      type: object
      required: [readings, gaps, pending]
      properties: {readings: {type: integer}, gaps: {type: integer}, pending: {type: integer}}
    Kept:
      type: object
      required: [id, state]
      properties:
        id: {type: string}
        state:
          type: string
          enum: [whole, cut, summary, taking, failed, missing]
          description: "`cut` lacks what `left_out` counts, and `summary` lacks every entry. `failed` had no answer in time. Nothing is known of one that is `missing`."
        reason: {type: string, description: "Why it has failed or is missing, or was cut for want of time."}
        query: {type: string, description: The parameters of `/v1/readings` that ask the same again.}
        taken: {$ref: "#/components/schemas/Time"}
        control: {type: integer, description: The process that took the answer.}
        stand_in: {type: boolean, description: "That is not the one that took the action, which gave no answer."}
        served: {type: boolean, description: "It came in a ticket, so it is the very answer that was served at `taken`."}
        late: {$ref: "#/components/schemas/ShownAnswer"}
        label: {$ref: "#/components/schemas/Label"}
        watermark: {$ref: "#/components/schemas/Time"}
        had: {$ref: "#/components/schemas/EntryCounts"}
        left_out: {$ref: "#/components/schemas/EntryCounts"}
        shown: {$ref: "#/components/schemas/ShownAnswer"}
    KeepableAnswer:
      allOf:
        - $ref: "#/components/schemas/Answer"
        - {type: object, required: [keepable], properties: {keepable: {$ref: "#/components/schemas/Keepable"}}}
    Keepable:
      type: object
      properties:
        ticket: {type: string, description: "For a note that is to keep this answer. Any control process takes it, at any later time."}
        reason: {type: string, description: Why there is no ticket.}
        left_out: {$ref: "#/components/schemas/EntryCounts"}
    ShownAnswer:
      type: object
      description: An answer that somebody has read, by their own word.
      required: [label, had]
      properties:
        query: {type: string, description: "The parameters of `/v1/readings`, with the answer's `from` and `to`. Only a request has it."}
        label: {$ref: "#/components/schemas/Label"}
        had: {$ref: "#/components/schemas/EntryCounts"}
    KeptList:
      type: object
      required: [kept]
      properties:
        kept: {type: array, items: {$ref: "#/components/schemas/Kept"}}
    KeptAnswer:
      type: object
      required: [action, kept, proof]
      additionalProperties: true
      properties:
        action: {$ref: "#/components/schemas/Action"}
        kept: {$ref: "#/components/schemas/Kept"}
        excerpt: {allOf: [{$ref: "#/components/schemas/Answer"}], description: "An answer that was cut. Its labels and counts are the whole one's, but its lists are short."}
        proof: {type: object, description: The signature.}
    Reach:
      type: object
      properties:
        unreached_controls:
          description: The control processes that do not have the change on disk yet.
          type: array
          items: {type: integer}
        lacking_shards:
          description: The shards that do not have a revocation, rules or the root's change on enough disks yet. Each may go on without it until it hears. Repeat the request until there are none.
          type: array
          items: {type: integer}
        unstored: {type: boolean, description: "Storage is out, so only control processes have the change. `/v1/revisions/add` and `/v1/tokens/add` give it. Revocations and rules then get 503 with the type `urn:levee:unstored`, though they are in force."}
    Revised:
      allOf: [{$ref: "#/components/schemas/Action"}, {$ref: "#/components/schemas/Reach"}]
    Revisions:
      type: object
      required: [revisions]
      properties:
        revisions:
          type: array
          items:
            type: object
            required: [body, signature]
            properties: {body: {type: string, format: byte}, signature: {type: string, format: byte}}
    Token:
      type: object
      required: [name, role, duty]
      properties:
        name: {type: string}
        role: {type: string, enum: [viewer, operator, poster]}
        duty: {type: boolean, description: Its queries go first under overload.}
        built_in: {type: boolean}
        district: {type: string, description: The only district in which it can change anything.}
        district_ended: {type: boolean, description: "That district has been removed, so the token can only read."}
        expires: {$ref: "#/components/schemas/Time"}
        expired: {type: boolean}
        added: {$ref: "#/components/schemas/Time"}
        by: {type: string}
    Tokens:
      type: object
      required: [tokens]
      properties:
        tokens: {type: array, items: {$ref: "#/components/schemas/Token"}}
    TokenRequest:
      type: object
      required: [name, role]
      properties:
        name: {type: string, maxLength: 64}
        role: {type: string, enum: [viewer, operator, poster]}
        duty: {type: boolean}
        district: {type: string, description: "It can change things only in this district, and cannot make tokens or backups. It can read everything."}
        expires: {$ref: "#/components/schemas/Time"}
        sha256: {type: string, description: "The hash, in hexadecimal, of a random token that the caller has made. The request is then safe to repeat."}
        by: {type: string, maxLength: 100}
        comment: {type: string, maxLength: 1000}
        request_id: {$ref: "#/components/schemas/RequestID"}
    NewToken:
      allOf: [{$ref: "#/components/schemas/Token"}, {$ref: "#/components/schemas/Reach"}]
      properties:
        token: {type: string, description: "The secret, unless `sha256` was given. It is never shown again."}
    More:
      type: object
      description: It is there only if the reply is a page, and not the last.
      required: [before]
      properties:
        before: {type: string, description: "Give it as `before`, with the same other parameters, for the next page."}
        alarms: {type: integer, description: How many closed alarms are on later pages.}
        unacknowledged: {type: integer, description: "How many of those nobody has acknowledged, if any."}
    Alarms:
      type: object
      required: [alarms]
      properties:
        by_district: {type: array, items: {$ref: "#/components/schemas/DistrictAlarms"}, description: Only in the short form.}
        alarms: {type: array, items: {$ref: "#/components/schemas/Alarm"}}
        more: {$ref: "#/components/schemas/More"}
        unreachable: {$ref: "#/components/schemas/Unreachable"}
    Alarm:
      type: object
      required: [id, kind, subregions, processes, affected, opened, raised, closed, suspects, proven, reason, acknowledged, acknowledgements]
      properties:
        id: {type: string}
        kind: {type: string, enum: [danger, misbehaviour, silence, node-down, control-down, clock, disk, certificate, instrument-limit, instrument-silent]}
        subregions: {type: array, items: {type: integer}, description: "Where the trouble is now; once closed, wherever it was."}
        processes: {type: array, items: {type: string, example: control 1}, description: "Control processes in trouble, likewise."}
        affected: {type: array, items: {type: integer}, description: Every subregion that the alarm has covered.}
        opened: {$ref: "#/components/schemas/Time"}
        raised: {type: string, format: date-time, description: "When it last opened, spread, grew or reminded."}
        closed: {type: string, format: date-time, nullable: true}
        suspects: {type: array, items: {type: string, example: sensor 8123}}
        proven: {type: array, items: {type: string, example: storage 2}}
        weights:
          type: object
          description: The probability that each suspect is a culprit, and the same for others against whom there is too little to name them. A proven one has 1.
          additionalProperties: {type: number, minimum: 0, maximum: 1}
          example: {sensor 8123: 0.97, sensor 8140: 0.35}
        version: {type: integer, description: Rises with each record of the alarm. Replicas that have the same records give the same.}
        district: {type: string, description: "The district that its block lay in, if any."}
        reason: {type: string, description: Says briefly how bad it is.}
        detail: {type: string, description: "The figures behind the reason, and what else is known."}
        step: {type: integer, description: The worst of its cells' steps.}
        cells:
          description: The cells of a danger or a silence, from the west. Those side by side that are in one state are one entry.
          type: array
          items: &cellRun
            type: object
            required: [km, step]
            properties:
              km: {type: object, required: [from, to], properties: {from: {type: number}, to: {type: number}}}
              level: {allOf: [{$ref: "#/components/schemas/Level"}], description: "A danger's. Cells that have closed have none, and are listed only while they ask."}
              step: {type: integer, description: "The halves of a danger's limit by which three sensors have passed that, or its silent sensors in threes."}
              asks: {type: boolean, description: No acknowledgement covers them.}
              unplaced: {type: boolean, description: "The entry is whole subregions, in which the trouble may lie anywhere."}
        acknowledged:
          description: The latest acknowledgement, or null if the alarm holds anything that none has covered.
          type: object
          nullable: true
          required: *actionRequired
          properties: *actionProperties
        acknowledgements: {type: array, items: {$ref: "#/components/schemas/Action"}}
        includes:
          description: Its other ids, which also work. Two replicas may have opened it under two, and earlier releases merged alarms.
          type: array
          items: {type: string}
        stretches: {type: array, items: {type: string}, description: The named stretches that hold any of its `subregions`.}
        asks: {type: string, description: "Opaque. It names the cells as they are listed. Copy it into an action's `shown`."}
        partly_in: {type: array, items: {type: string}, description: Those of its `stretches` that hold only some of them.}
        km:
          description: The length of levee, if more is known than the subregions.
          type: object
          required: [from, to]
          properties: {from: {type: number}, to: {type: number}}
        level: {allOf: [{$ref: "#/components/schemas/Level"}], description: "Only a danger has this and what follows. It is the level that stands; once closed, the gravest."}
        rules: {type: array, items: {type: string}, description: "The names of the rules that stand; once closed, all that did."}
        peak: {$ref: "#/components/schemas/Peak"}
        why: {type: string, description: "A sentence that says why it last asked for attention."}
        rate: {allOf: [{$ref: "#/components/schemas/LocalRate"}], description: "While it stands, the worst of the rates that were last recorded for its places, in the peak's unit."}
        fastest: {allOf: [{$ref: "#/components/schemas/LocalRate"}], description: "The steepest rise that was recorded at any time, going by `per_minute` less `margin`."}
        rise: {type: number, description: "The figure of the steepest rise, without its time or margin. Show `rate` or `fastest` to people."}
        late: {type: boolean, description: "The danger's beginning, or a peak half as high again, was found only after its time, from readings that arrived late."}
        during:
          description: When the danger of a `late` alarm was. In one that was raised on time, when the part was that was found late. An alarm that has this stays open until it is acknowledged, even if the danger is over.
          type: object
          required: [from, to]
          properties: {from: {$ref: "#/components/schemas/Time"}, to: {$ref: "#/components/schemas/Time"}}
        history: {type: array, items: {$ref: "#/components/schemas/Stage"}, description: "Oldest first, by when the danger was. The webhook leaves it out."}
        location: {$ref: "#/components/schemas/Location"}
        protects: {$ref: "#/components/schemas/Protects"}
        stretch_km: {$ref: "#/components/schemas/StretchKM"}
    Level: {type: string, enum: [warning, action]}
    Peak:
      description: The furthest that a reading went during a danger alarm.
      type: object
      required: [kind, value, sensor, subregion, time]
      properties:
        kind: {$ref: "#/components/schemas/Kind"}
        value: {type: number}
        low: {type: boolean, description: "It is the lowest reading, under a rule with `below`."}
        by_band: {type: boolean, description: "Only its band is known, and it lies beyond `value`."}
        sensor: {type: integer}
        subregion: {type: integer}
        time: {$ref: "#/components/schemas/Time"}
        km: {type: number}
    Rate:
      description: How fast the mean of some readings changed. It is the slope of the straight line that fits them best.
      type: object
      required: [direction, per_minute, margin, from, to, readings]
      properties:
        direction:
          description: "It is `rising` or `falling` only if `per_minute` is beyond the margin. Otherwise it is `steady` if it rules out a change of over 10 a minute, and else `unclear`."
          type: string
          enum: [rising, falling, steady, unclear]
        per_minute: {type: number, description: In the readings' unit.}
        margin: {type: number, description: "Four standard errors, or more for few readings. The true rate is all but certainly within this of `per_minute`."}
        from: {allOf: [{$ref: "#/components/schemas/Time"}], description: When the first of the readings was taken.}
        to: {allOf: [{$ref: "#/components/schemas/Time"}], description: When the last was.}
        readings: {type: integer}
    LocalRate:
      description: The rate of one length of one subregion.
      allOf:
        - {$ref: "#/components/schemas/Rate"}
        - type: object
          required: [subregion, km]
          properties:
            subregion: {type: integer}
            km: {type: object, required: [from, to], properties: {from: {type: number}, to: {type: number}}}
    Stage:
      description: How a danger alarm stood from some time on. Once it has closed, `level` and `subregions` are empty.
      type: object
      required: [at, level, subregions, peak]
      properties:
        at: {$ref: "#/components/schemas/Time"}
        level: {type: string, enum: ["", warning, action]}
        subregions: {type: string, example: "3,40-55"}
        peak: {type: number, description: The value of the alarm's peak so far.}
    Rule:
      description: When a subregion is in danger. It has one of `above`, `below` and `rise`.
      type: object
      properties:
        name: {type: string, description: "Up to 100 bytes, or by default its description, which may be longer. In its subregions, a rule takes the place of earlier ones of its name."}
        subregions: {type: string, description: "A list, or a pattern such as `every 10 from 5`. By default all.", example: "3,Pump house"}
        kind: {allOf: [{$ref: "#/components/schemas/Kind"}], default: pressure}
        level: {allOf: [{$ref: "#/components/schemas/Level"}], default: warning}
        above: {type: number}
        below: {type: number}
        rise: {type: number, description: How much the readings' mean gains in a minute.}
        share: {type: number, minimum: 0, maximum: 1, description: The least share of the readings heard that must be beyond the limit.}
        count: {type: integer, minimum: 0, description: "The fewest readings that must be beyond the limit; for a rise, the fewest to judge by."}
        over: {type: string, default: 2m, description: "How far back readings count, up to 1h."}
        within: {type: number, description: Judge each length of so many metres on its own.}
    Instrument:
      type: object
      description: A fixed instrument. It owes a reading at `from` and at each `interval` after that. Those times are its slots.
      required: [name, quantity, unit, km, interval]
      properties:
        name: {type: string, maxLength: 80}
        quantity: {type: string, maxLength: 32, example: level}
        unit: {type: string, maxLength: 32, example: m}
        km: {type: number}
        subregion: {type: integer, description: The server fills it in from `km`.}
        interval: {type: string, description: A minute or more., example: 15m}
        delay: {type: string, description: How long after its slot a reading may come. The default is two intervals.}
        from: {$ref: "#/components/schemas/Time"}
        until: {$ref: "#/components/schemas/Time"}
        above: {type: number, description: A higher reading raises an alarm.}
        below: {type: number, description: A lower reading raises an alarm.}
    InstrumentsApplied:
      type: object
      required: [added, changed, removed, unlisted]
      properties:
        added: {type: array, items: {type: string}}
        changed: {type: array, items: {type: string}}
        removed: {type: array, items: {type: string}}
        unlisted: {type: integer, description: How many the request left out that stay.}
        applied: {$ref: "#/components/schemas/Action"}
        unreached_controls: {type: array, items: {type: integer}}
        lacking_shards: {type: array, items: {type: integer}}
        unstored: {type: boolean}
    InstrumentSchedules:
      type: object
      required: [instruments]
      properties:
        instruments: {type: array, items: {$ref: "#/components/schemas/Instrument"}}
    Instruments:
      type: object
      required: [instruments]
      properties:
        instruments: {type: array, items: {$ref: "#/components/schemas/InstrumentStatus"}}
    InstrumentStatus:
      allOf:
        - $ref: "#/components/schemas/Instrument"
        - type: object
          required: [state]
          properties:
            state: {type: string, enum: [ok, beyond-limit, silent, waiting, ended, unknown]}
            latest: {$ref: "#/components/schemas/InstrumentReading"}
    InstrumentReading:
      type: object
      required: [time, value]
      properties:
        time: {$ref: "#/components/schemas/Time"}
        value: {type: number}
    Posted:
      type: object
      required: [readings, instruments]
      properties:
        readings: {type: integer}
        instruments: {type: integer}
        awaits_storage: {type: boolean, description: "Storage is out, so both disks are the control center's."}
    InstrumentAnswer:
      type: object
      required: [label, from, to, witnessed, instruments]
      properties:
        label: {$ref: "#/components/schemas/Label"}
        from: {$ref: "#/components/schemas/Time"}
        to: {$ref: "#/components/schemas/Time"}
        witnessed: {type: boolean, description: Always false. Nothing stands behind these readings but the token that posted them.}
        instruments: {type: array, items: {$ref: "#/components/schemas/InstrumentPart"}}
    InstrumentPart:
      allOf:
        - $ref: "#/components/schemas/Instrument"
        - type: object
          required: [label, watermark, due, missing, readings, gaps, conflicts]
          properties:
            label: {$ref: "#/components/schemas/Label"}
            reason: {type: string}
            watermark: {$ref: "#/components/schemas/Time"}
            due: {type: integer, description: "The slots in the window, up to the watermark."}
            missing: {type: integer, description: Those of them without a value.}
            readings: {type: array, items: {$ref: "#/components/schemas/InstrumentReading"}}
            gaps: {type: array, items: {$ref: "#/components/schemas/InstrumentGap"}}
            conflicts: {type: array, description: The times that have more than one value., items: {$ref: "#/components/schemas/Time"}}
            steps: {type: array, description: "With `step`, in place of the readings and gaps.", items: {$ref: "#/components/schemas/InstrumentStep"}}
    InstrumentGap:
      type: object
      description: A run of slots without a value. `from` is the first of them, and `to` the last.
      required: [from, to, missing, cause]
      properties:
        from: {$ref: "#/components/schemas/Time"}
        to: {$ref: "#/components/schemas/Time"}
        missing: {type: integer}
        cause: {type: string, enum: [not-posted, no-value]}
    InstrumentStep:
      type: object
      required: [from, to, label, count, missing, min, mean, max]
      properties:
        from: {$ref: "#/components/schemas/Time"}
        to: {$ref: "#/components/schemas/Time"}
        label: {$ref: "#/components/schemas/Label"}
        count: {type: integer}
        missing: {type: integer}
        min: {type: number, nullable: true}
        mean: {type: number, nullable: true}
        max: {type: number, nullable: true}
    Rules:
      type: object
      required: [rules, applied]
      properties:
        rules: {type: array, items: {$ref: "#/components/schemas/Rule"}}
        district: {type: string, description: "The district that the reply is about. `rules` are its own if `districts` has it, and otherwise the network's there."}
        districts: {type: array, items: {$ref: "#/components/schemas/DistrictRules"}, description: "Those that have applied their own, which hold in place of the network's."}
        unwatched: {allOf: [{$ref: "#/components/schemas/Numbers"}], description: The subregions that no rule covers.}
        unreadable: {type: string, description: "Why later rules than these are not in force, if there are any."}
        applied:
          description: The action that put them in force, or null for the scenario's.
          type: object
          nullable: true
          required: *actionRequired
          properties: *actionProperties
        unreached_controls: {$ref: "#/components/schemas/Numbers"}
        lacking_shards: {$ref: "#/components/schemas/Numbers"}
        unstored: {type: boolean, description: "Not given for rules."}
    DistrictRules:
      type: object
      required: [district, subregions, rules, applied]
      properties:
        district: {type: string}
        subregions: {type: string, description: "Where the list holds: in those of the district's subregions that any of its rules covers."}
        rules: {type: array, items: {$ref: "#/components/schemas/Rule"}}
        applied: {$ref: "#/components/schemas/Action"}
    Series:
      description: Its steps cover as much of the window as lies between the network's start and the watermark.
      type: object
      required: [label, watermark, from, to, started, step_seconds, query, network, subregions]
      properties:
        label: {$ref: "#/components/schemas/Label"}
        watermark: {$ref: "#/components/schemas/Time"}
        from: {$ref: "#/components/schemas/Time"}
        to: {$ref: "#/components/schemas/Time"}
        started: {$ref: "#/components/schemas/Time"}
        step_seconds: {type: number, description: "In a zone, only a step's usual length."}
        step: {type: string, description: Present if the steps follow the calendar., example: 1mo}
        zone: {type: string}
        query: {$ref: "#/components/schemas/Question"}
        network: {type: string}
        subregions: {type: array, items: {$ref: "#/components/schemas/Trend"}}
    Trend:
      type: object
      required: [subregion, label, retired, steps]
      properties:
        subregion: {type: integer}
        label: {allOf: [{$ref: "#/components/schemas/Label"}], description: "The worst of its steps since `started`. It is `unavailable` if there are none."}
        retired: {type: integer, description: Sensors with slots that are excused.}
        started: {type: string, format: date-time, description: Present if the subregion was added after the series begins. Steps that end before then are `unavailable`.}
        steps: {type: array, items: {$ref: "#/components/schemas/Step"}}
        rate: {allOf: [{$ref: "#/components/schemas/Rate"}], description: "The rate at the end of the series, whatever its step. It is absent if the last minutes have too few readings, which may hide a rise."}
    Step:
      description: The readings after `from`, up to and including `to`. Its label is that of a query for all of them.
      type: object
      required: [from, to, label, count, lowest, mean, highest, over, missing, over_by_band]
      properties:
        from: {$ref: "#/components/schemas/Time"}
        to: {$ref: "#/components/schemas/Time"}
        label: {$ref: "#/components/schemas/Label"}
        reason: {type: string}
        count: {type: integer, description: Readings that have arrived.}
        lowest: {type: number, nullable: true}
        mean: {type: number, nullable: true}
        highest: {type: number, nullable: true}
        over: {type: integer, description: Those that are beyond the limit.}
        missing: {type: integer, description: Slots that have no reading.}
        over_by_band: {type: integer, description: Missing readings whose band is beyond the limit.}
        rate: {allOf: [{$ref: "#/components/schemas/Rate"}], description: "The rate at the step's end, from earlier steps too where it needs them. It is absent if there are too few readings."}
    Review:
      description: The head of a reply about a past window. It covers as much of that as lies between the network's start and the watermark.
      type: object
      required: [label, watermark, from, to, started, network, subregions]
      properties:
        label: {$ref: "#/components/schemas/Label"}
        watermark: {$ref: "#/components/schemas/Time"}
        from: {$ref: "#/components/schemas/Time"}
        to: {$ref: "#/components/schemas/Time"}
        started: {$ref: "#/components/schemas/Time"}
        network: {type: string}
        subregions: {type: array, items: {$ref: "#/components/schemas/Part"}}
    Peaks:
      allOf:
        - $ref: "#/components/schemas/Review"
        - type: object
          required: [query, by, places, hiding]
          properties:
            query: {$ref: "#/components/schemas/Question"}
            by: {type: string, enum: [peak, over, rise]}
            places: {type: array, description: "The worst is first. Where a band proves a higher peak than any reading, that counts.", items: {$ref: "#/components/schemas/PeakPlace"}}
            hiding: {type: array, description: "The subregions that `top` has left out, and whose gaps could hide a peak above that of a listed one.", items: {type: integer}}
    PeakPlace:
      description: How bad one subregion was, by the readings that have arrived.
      allOf:
        - $ref: "#/components/schemas/Part"
        - type: object
          required: [peak, over, rise, hidden]
          properties:
            stretches: {type: array, items: {type: string}}
            peak: {$ref: "#/components/schemas/PeakReading"}
            over: {$ref: "#/components/schemas/TimeOver"}
            rise: {$ref: "#/components/schemas/Rise"}
            hidden: {$ref: "#/components/schemas/Hidden"}
            location: {$ref: "#/components/schemas/Location"}
            protects: {$ref: "#/components/schemas/Protects"}
            stretch_km: {$ref: "#/components/schemas/StretchKM"}
    PeakReading:
      description: The highest reading, and the first of equals. It is null if there is no reading.
      type: object
      nullable: true
      required: [time, value, km, sensor]
      properties:
        time: {$ref: "#/components/schemas/Time"}
        value: {type: number}
        km: {type: number}
        sensor: {type: integer}
    TimeOver:
      description: >-
        The cell, of about 100 m, that was over the limit for longest, or null if none was. A reporting period counts if a quarter or more
        of the cell's readings in it were above the limit.
      type: object
      nullable: true
      required: [seconds, km]
      properties:
        seconds: {type: number}
        km: &length {type: object, required: [from, to], properties: {from: {type: number}, to: {type: number}}}
    Rise:
      description: The most that any cell gained from a `low` to a later `high`, or null if none rose. Each is the mean of five or more readings in about two minutes.
      type: object
      nullable: true
      required: [amount, low, high, from, to, km]
      properties:
        amount: {type: number}
        low: {type: number}
        high: {type: number}
        from: {$ref: "#/components/schemas/Time"}
        to: {$ref: "#/components/schemas/Time"}
        km: *length
    Hidden:
      description: What could be higher than a place's peak. It is null only if no reading of the window can be.
      type: object
      nullable: true
      required: [banded, at_most, gaps]
      properties:
        banded: {type: integer, description: "Missing readings whose band reaches above the peak. The part's `silent` slots may all be higher too."}
        above: {type: number, description: "Present if a band proves that some reading was above this, and so above the peak."}
        at_most: {type: number, nullable: true, description: "The highest that the peak can have been. It is null if a slot is silent, a band has no upper edge, or the subregion is unavailable."}
        gaps: {type: array, description: "The five highest of those bands, and then the five longest silences.", items: {$ref: "#/components/schemas/Gap"}}
    Trial:
      description: >-
        The rules are judged by all that has arrived since, as if it had come on time. The parts are those of a query for the values that the
        rules count, from as far before `from` as they look back. So in a `complete` part, no missing reading can have been beyond a limit.
      allOf:
        - $ref: "#/components/schemas/Review"
        - type: object
          required: [rules, unwatched, alarms, gaps]
          properties:
            rules: {type: array, description: With their defaults filled in., items: {$ref: "#/components/schemas/Rule"}}
            unwatched: {type: array, description: The subregions that no rule covers., items: {type: integer}}
            alarms: {type: array, description: In the order in which they would have opened., items: {$ref: "#/components/schemas/TriedAlarm"}}
            gaps:
              type: array
              description: Each subregion's first ten, of those that could have met a rule.
              items: {allOf: [{$ref: "#/components/schemas/Gap"}, {type: object, required: [kind], properties: {kind: {$ref: "#/components/schemas/Kind"}}}]}
    TriedAlarm:
      description: A time in which some rule stood in a block, without a break. One that stood already opens at the window's start.
      type: object
      required: [subregions, km, label, opened, closed, level, rules, peak, cells, spells]
      properties:
        subregions: {type: array, items: {type: integer}}
        stretches: {type: array, items: {type: string}}
        km: *length
        label: {$ref: "#/components/schemas/Label"}
        opened: {$ref: "#/components/schemas/Time"}
        closed: {type: string, format: date-time, nullable: true, description: Null if it would be open at the window's end.}
        level: {allOf: [{$ref: "#/components/schemas/Level"}], description: The gravest of its rules.}
        rules: {type: array, description: In the order in which they were first met., items: {type: string}}
        peak: {$ref: "#/components/schemas/Peak"}
        cells: {type: array, description: "Those in which a rule was met, each at its worst.", items: *cellRun}
        spells: {type: array, items: {$ref: "#/components/schemas/Spell"}}
        location: {$ref: "#/components/schemas/Location"}
        protects: {$ref: "#/components/schemas/Protects"}
        stretch_km: {$ref: "#/components/schemas/StretchKM"}
    Spell:
      description: A time in which one rule stood in one subregion. Missing readings never end one.
      type: object
      required: [rule, level, subregion, from, last_met, until, km, peak]
      properties:
        rule: {type: string}
        level: {$ref: "#/components/schemas/Level"}
        subregion: {type: integer}
        from: {$ref: "#/components/schemas/Time"}
        last_met: {$ref: "#/components/schemas/Time"}
        until: {type: string, format: date-time, nullable: true, description: Null if it had not ended by the window's end.}
        km: *length
        peak: {$ref: "#/components/schemas/Peak"}
    Settings:
      type: object
      required: [control, edition, retention, seal_after, remind, stretches, districts, webhook, subregions, spares, replicas, growth]
      properties:
        control: {type: integer}
        edition: {type: integer, description: Counts the changes so far. It is lower at a process that has yet to take up the last.}
        retention: {type: string}
        seal_after: {type: string}
        remind: {type: string, description: "How often open dangers, silences and instruments' limits ask again."}
        stretches: {type: array, items: {$ref: "#/components/schemas/Stretch"}}
        districts: {type: array, items: {$ref: "#/components/schemas/District"}}
        webhook: {type: boolean, description: Whether there is one. Its address may be a secret.}
        district_webhooks: {type: array, items: {type: string}, description: The districts that have one of their own.}
        subregions: {type: integer, description: Includes those that have yet to begin.}
        spares: {type: integer, description: Of each subregion.}
        replicas: {type: integer, description: Of each shard.}
        breaks: {allOf: [{$ref: "#/components/schemas/Numbers"}], description: The first subregion of each levee but the first.}
        growth: {type: array, items: {$ref: "#/components/schemas/Growth"}}
    Growth:
      description: Subregions or spares that were added, when they begin, and the ids that were given out.
      type: object
      required: [from, subregions, first_sensor, last_sensor]
      properties:
        from: {$ref: "#/components/schemas/Time"}
        subregions: {$ref: "#/components/schemas/Numbers"}
        first_sensor: {type: integer}
        last_sensor: {type: integer}
    District:
      type: object
      required: [name, subregions]
      properties:
        name: {type: string, example: Harbour}
        subregions: {type: string, description: Numbers and inclusive ranges., example: "3,40-55"}
    Stretch:
      type: object
      required: [name, subregions]
      properties:
        name: {type: string, example: Pump house}
        subregions: {$ref: "#/components/schemas/Numbers"}
        km: {type: number, description: What its own marker posts read where its first subregion begins.}
        protects: {type: string, example: Eastwick}
    Control:
      type: object
      required: [control, shard, state]
      properties:
        control: {type: integer}
        shard: {type: integer, description: "The one that it is a replica of, or the standby of."}
        standby: {type: boolean}
        url: {type: string, description: Where its API is.}
        state: {type: string, enum: [up, not-ready, down, unknown, asleep], description: Only a standby is ever asleep.}
        reason: {type: string}
        troubles: *troubles
    Webhook:
      description: How this control process's deliveries are going.
      type: object
      required: [waiting, refused]
      properties:
        waiting: {type: integer}
        refused: {type: integer}
        failure: {type: string, description: "Why the latest attempt failed, if it did."}
    WebhookSecret:
      type: object
      required: [secret]
      properties:
        secret: {type: string}
        district: {type: string, description: The one whose webhook it is for. Absent for the network's.}
    Notice:
      description: What the alarm webhook receives. One id always comes with one body.
      type: object
      required: [id, network, event, text, alarm]
      properties:
        id: {type: string}
        network: {type: string}
        shard: {type: integer, description: The shard that has the alarm.}
        event: {type: string, enum: [opened, spread, grew, proven, eased, acknowledged, closed]}
        text: {type: string}
        alarm: {$ref: "#/components/schemas/Alarm"}
        earlier_acknowledgements: {type: integer, description: "How many the alarm leaves out, to keep the event small. It has the latest, and /v1/alarms has all."}
        abridged: {type: boolean, description: "Set if long texts and lists of names have been cut, to stay under 20 KB."}
        open_alarms: {$ref: "#/components/schemas/OpenAlarms"}
        open_in_shard: {$ref: "#/components/schemas/OpenAlarms"}
    OpenAlarms:
      description: Sent after a loss, in a `closed` event whose alarm is only a stand-in. An alarm that was last raised before `as_of`, and is not in `ids`, is closed. As `open_in_shard`, it bears only on the alarms of that event's `shard`.
      type: object
      required: [as_of, ids]
      properties:
        as_of: {$ref: "#/components/schemas/Time"}
        ids: {type: array, items: {type: string}}
    Sensors:
      type: object
      required: [sensors]
      properties:
        sensors: {type: array, items: {$ref: "#/components/schemas/Sensor"}}
        unreachable: {$ref: "#/components/schemas/Unreachable"}
    Sensor:
      type: object
      required: [sensor, kind, state, home, subregion, last_heard, x, "y", placed]
      properties:
        sensor: {type: integer}
        kind: {$ref: "#/components/schemas/Kind"}
        state: {type: string, enum: [reporting, silent, retired, revoked, spare]}
        unheard: {type: boolean, description: "Set on a silent sensor that may well work: storage near it is out, or was until lately."}
        home: {type: integer}
        subregion: {type: integer}
        last_heard: {type: string, format: date-time, nullable: true}
        x: {type: number, description: Metres along the levee.}
        "y": {type: number, description: Metres across it.}
        placed: {type: boolean, description: "False if it was last heard only by a digest, or never. Then x and y are guesses."}
        dropped: {type: integer, description: "Readings that it has ever let go of with no receipt, because its flash was full. Some of them may have arrived."}
    Actions:
      type: object
      required: [actions]
      properties:
        actions: {type: array, items: {$ref: "#/components/schemas/Action"}}
        more: {$ref: "#/components/schemas/More"}
        unreachable: {$ref: "#/components/schemas/Unreachable"}
