// @ts-check
// What the server sends. Times are RFC 3339 in UTC.

/** @typedef {'complete' | 'gaps-explained' | 'suspect' | 'unavailable'} Label */
/** @typedef {{from: number, to: number}} KM */
/** @typedef {[number | null, number | null]} Band */
/** @typedef {{unreachable?: number[], degraded?: boolean}} Coverage */
/** @typedef {{more?: {before: string, alarms?: number, unacknowledged?: number}}} Paged */
/** @typedef {{low: number | null, high: number | null}} Limits */
/** @typedef {{subregion: number, state: string, reason?: string, audited: string, newest?: string, copies: number, challenges: number, dropped?: number, troubles?: string[]}} StorageNode */
/**
 * @typedef {{control: number, gateway?: number, clock: {state: string, reason?: string}, edition: number, on_standby?: number[], no_standby_left?: number[], controls: {control: number, shard?: number, state: string, reason?: string, url?: string, troubles?: string[]}[],
 *   role: string, token_name?: string, token_district?: string, token_expires?: string, now: string, watermark: string, start: string, subregions: number, sensors: number,
 *   period_seconds: number, length: number, width: number, limits: Record<string, Limits>, nodes: StorageNode[]}} Status
 */
/** @typedef {{edition: number, breaks: number[], stretches: {name: string, subregions: number[], km?: number, protects?: string}[], districts: {name: string, subregions: string}[]}} Settings */
/** @typedef {{shard_size: number, replicas: number, control: string[], gateways: string[]}} Servers */
/**
 * @typedef {{made_up: boolean,
 *   features: {properties: {first_subregion: number, last_subregion: number, km: number[]}, geometry: {coordinates: [number, number][]}}[]}} Drawing
 */
/**
 * @typedef {{subregion: number, label: Label, reason?: string, expected: number, delivered: number,
 *   witnessed_only: number, silent: number, out_of_range: number, retired: number, started?: string}} Part
 */
/** @typedef {Part & {readings: number, pending: number, banded_gaps: number, recovered: number, highest: number | null}} Summary */
/** @typedef {{label: Label, watermark: string, from: string, to: string, subregions: Summary[]}} Overview */
/**
 * @typedef {{watermark: string, to: string, by_district: {subregions: string, labels: Partial<Record<Label, string>>, matches: number, highest?: number, highest_in?: number,
 *   widespread?: string, silent?: string, dark?: string, retired?: string}[]}} BriefOverview
 */
/**
 * @typedef {{sensor: number, subregion: number, from: string, to: string, cause: string, reason: string,
 *   band?: Band, km?: number, witnesses: number, recovered?: boolean, value?: number, out_of_range?: boolean}} Gap
 */
/** @typedef {{sensor: number, subregion: number, time: string, band: Band, km?: number}} Pending */
/** @typedef {{sensor: number, subregion: number, time: string, value: number, km?: number}} Reading */
/** @typedef {{kind: string, unit: string, above?: number, km?: string, sensors?: string}} Question */
/** @typedef {{direction: 'rising' | 'falling' | 'steady' | 'unclear', per_minute: number, margin: number, from: string, to: string}} Rate */
/** @typedef {{from: string, to: string, label: Label, reason?: string, count: number, over: number, missing: number, lowest: number | null, mean: number | null, highest: number | null, rate?: Rate}} Step */
/** @typedef {{reporting: number, over: number, silent: number, retired: number, revoked: number, unlocated?: number}} Census */
/** @typedef {{sensor: number, subregion: number, time: string | null, value: number | null, band?: Band, km?: number}} LastReading */
/**
 * @typedef {{km: {from: number, to: number}, subregion: number, stretches?: string[], protects?: string[], label: Label, census: Census,
 *   mean: number | null, silent_mean: number | null, silent_time?: string, place_unknown?: boolean, direction: Rate['direction'], rate?: Rate}} Place
 */
/**
 * @typedef {{label: Label, query: Question, limits: Limits, census: Census, subregions: (Part & {census: Census})[],
 *   places: Place[], silent: LastReading[], sensors: LastReading[]}} Latest
 */
/**
 * @typedef {{label: Label, watermark: string, from: string, to: string, zone?: string, query: Question,
 *   subregions: {subregion: number, label: Label, retired: number, started?: string, steps: Step[], rate?: Rate}[]}} Series
 */
/** @typedef {{label: Label, watermark: string, from: string, to: string, subregions: Part[]}} Review */
/**
 * @typedef {Part & {stretches?: string[], protects?: string[], peak: {time: string, value: number, km: number} | null, over: {seconds: number, km: KM} | null,
 *   rise: {amount: number, from: string, to: string, km: KM} | null, hidden: {above?: number, at_most: number | null, gaps: Gap[]} | null}} PeakPlace
 */
/** @typedef {Review & {query: Question, places: PeakPlace[], hiding: number[]}} Peaks */
/**
 * @typedef {{name?: string, level?: string, kind?: string, above?: number, below?: number, rise?: number, share?: number, count?: number,
 *   over?: string, within?: number, subregions?: string}} Rule
 */
/**
 * @typedef {{subregions: number[], stretches?: string[], label: Label, opened: string, closed: string | null, level: string, rules: string[], peak: Peak,
 *   spells: {subregion: number, peak: Peak}[]}} TriedAlarm
 */
/** @typedef {Review & {alarms: TriedAlarm[], unwatched: number[], gaps: (Gap & {kind: string})[]}} Trial */
/** @typedef {{kind: string, value: number, low?: boolean, by_band?: boolean, sensor: number, subregion: number, time: string, km?: number}} Peak */
/**
 * @typedef {{label: Label, watermark: string, from: string, to: string, started: string, query: Question, totals: {silent: number}, subregions: Part[],
 *   gaps: Gap[], pending: Pending[], readings: Reading[], keepable?: {ticket?: string, reason?: string, left_out?: EntryCounts}}} Answer
 */
/** @typedef {{at: string, what: string, subject: string, by: string, comment: string, kept?: string, pending?: boolean, awaits_storage?: boolean, date_unconfirmed?: boolean}} Action */
/** @typedef {{readings: number, gaps: number, pending: number}} EntryCounts */
/**
 * @typedef {{id: string, state: string, reason?: string, query?: string, label?: Label, had?: EntryCounts, left_out?: EntryCounts,
 *   taken?: string, served?: boolean, late?: {label: Label, had: EntryCounts}, shown?: {label: Label, had: EntryCounts}}} Kept
 */
/**
 * @typedef {{id: string, kind: string, subregions: number[], processes: string[], affected: number[],
 *   opened: string, raised: string, asks?: string, closed: string | null, suspects: string[] | null, proven: string[] | null, reason: string,
 *   acknowledged: Action | null, acknowledgements: Action[], weights?: Record<string, number>,
 *   stretches?: string[], partly_in?: string[], km?: {from: number, to: number}, level?: string, peak?: Peak, rate?: Rate & {km: {from: number, to: number}}, why?: string,
 *   district?: string, detail?: string, cells?: {km: {from: number, to: number}, level?: string}[],
 *   location?: {lat: number, lon: number, made_up?: boolean}, protects?: string[], stretch_km?: {stretch: string, from: number, to: number}[],
 *   late?: boolean, during?: {from: string, to: string},
 *   history?: {at: string, level: string, subregions: string, peak: number}[]}} Alarm
 */
/** @typedef {{district: string, open: number, unacknowledged: number, kinds: Record<string, number | undefined>}} DistrictAlarms */
/** @typedef {{alarms: Alarm[], by_district?: DistrictAlarms[]} & Coverage & Paged} AlarmList */
/** @typedef {{sensor: number, kind: string, state: string, unheard?: boolean, home: number, subregion: number, last_heard: string | null, x: number, y: number}} Sensor */
/** @typedef {{node: number, incarnation: string, challenge: boolean, from: string, to: string, rows: number, signed: string}} Reply */
/**
 * @typedef {{subregion: number, band?: Band, value?: number, witnesses: number[] | null, replies: Reply[] | null,
 *   batch?: string, others?: Evidence[]}} Evidence
 */
/** @typedef {{sensor: number, x: number, y: number, via?: number, storage?: number, transmit_share: number}} Station */
/** @typedef {{sensors: Station[]}} RadioMap */
/**
 * @typedef {{name: string, quantity: string, unit: string, km: number, subregion: number, interval: string, from: string, until?: string,
 *   above?: number, below?: number, state: string, latest?: {time: string, value: number}}} Instrument
 */
/**
 * @typedef {Omit<Instrument, 'state'> & {label: Label, reason?: string,
 *   steps?: {from: string, to: string, label: Label, count: number, min: number | null, mean: number | null, max: number | null}[]}} InstrumentPart
 */

export {};
