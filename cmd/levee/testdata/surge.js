// Stands in for a country's sensors in a surge, which no test machine can run. It makes up the overviews and the alarms,
// for whatever subregions are asked about: the first third is flooded, with a boil, and labels are scattered all over.
(async () => {
  const { membersOf, parseRuns, runsOf, runsText } = await import('./runs.js');
  const [{ status }, { names }, real] = [await import('./link.js'), await import('./view.js'), fetch];
  const [all, km] = [status.subregions, (s) => (s * status.length) / 1000];
  const flooded = (s) => s < all / 3;
  const text = (members, has) => runsText(runsOf(members.filter(has)));
  const at = (secondsAgo) => new Date(Date.now() - 1000 * secondsAgo).toISOString();
  const opened = at(600);
  let turn = 0;
  // One subregion in forty has gaps, and they are others at each look.
  const labelOf = (s) => (flooded(s) && s % 400 > 299 ? 'unavailable' : ((s * 2654435761) % 4093 + turn) % 40 === 0 ? 'gaps-explained' : 'complete');

  const alarms = Array.from({ length: Math.floor(all / 60) }, (_, block) => {
    const [first, boil] = [20 * block, block === 7];
    const [subregions, level] = [membersOf([[first, first + 19]]), boil ? 'action' : 'warning'];
    return {
      id: `danger-${first}-1`, kind: 'danger', level, subregions, affected: subregions, processes: [], opened, raised: opened, closed: null,
      district: names.districts.find((d) => d.subregions.includes(first)).name, reason: 'Pressure is above 80 kPa.', acknowledged: null, acknowledgements: [],
      km: { from: km(first), to: km(first + 20) }, peak: { kind: 'pressure', value: boil ? 151 : 100 + (block % 20), sensor: 1, subregion: first + 3, km: km(first + 3.5), time: opened },
      cells: subregions.map((s) => ({ km: { from: km(s), to: km(s + 1) }, level: boil && s === first + 3 ? 'action' : 'warning' })),
    };
  });

  function overview(members, short) {
    turn++;
    const head = { from: at(120), to: at(0), watermark: at(5) };
    const part = (subregion) => ({
      subregion, label: labelOf(subregion), expected: 400, delivered: 400, silent: 0, retired: 0, pending: 0, banded_gaps: 0, recovered: 0,
      readings: flooded(subregion) ? 300 : 1, highest: flooded(subregion) ? 110 : 82,
    });
    if (!short) return { ...head, subregions: members.map(part) };
    const labelled = (label) => text(members, (s) => labelOf(s) === label);
    const labels = { unavailable: labelled('unavailable'), 'gaps-explained': labelled('gaps-explained') };
    return { ...head, by_district: [{ subregions: runsText(runsOf(members)), labels, matches: 1e6, widespread: text(members, flooded), dark: labels.unavailable }] };
  }

  function alarmList(members, short) {
    const listed = alarms.filter((a) => members[0] <= a.subregions[19] && a.subregions[0] <= members.at(-1)).map((a) => ({ ...a, version: turn }));
    const sums = [...Map.groupBy(listed, (a) => a.district)].map(([district, { length }]) => ({ district, open: length, unacknowledged: length, kinds: { danger: length } }));
    return short ? { alarms: listed.sort((a, b) => b.peak.value - a.peak.value).slice(0, 20), by_district: sums } : { alarms: listed };
  }

  window.asked = [];
  window.fetch = (url, init) => {
    const { pathname, searchParams } = new URL(url, location);
    const make = { '/v1/overview': overview, '/v1/alarms': alarmList }[pathname];
    window.asked.push(decodeURIComponent(`${pathname}?${searchParams}`));
    return make ? Promise.resolve(Response.json(make(membersOf(parseRuns(searchParams.get('subregions') ?? `0-${all - 1}`)), searchParams.has('by')))) : real(url, init);
  };
})();
