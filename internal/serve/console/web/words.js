// @ts-check
// Puts the server's refusals into the page's own words.

/** What the form calls each of the API's parameters. @type {Record<string, string>} */
const labels = {
  above: 'From value', min: 'From value', below: 'To value', max: 'To value',
  subregions: 'Subregions', km: 'km', sensors: 'Sensors', last: 'Window', from: 'Start', to: 'End',
};

/** @type {[RegExp, (...found: string[]) => string][]} */
const rewordings = [
  [/^from (\(.*?\)) must be before (to|now) /, (_, from, end) => `the window's start ${from} must be before ${end === 'to' ? 'its end' : end} `],
  [new RegExp(`(^|both |and )(${Object.keys(labels).join('|')})=`, 'g'), (_, before, name) => `${before}${labels[name]} `],
  [/(\d{4}-\d\d-\d\d)T(\d\d:\d\d:\d\d)(?:\.\d+)?Z/g, (_, date, time) => `${date} ${time}`],
  [/^shown does not fit alarm .*/, () => 'the alarm has changed since it was shown: look at it again'],
  [/: \/v1\/alarms and `levee alarms` list them$/, () => ''],
];

/** @param {string} detail */
export const reworded = (detail) => rewordings.reduce((text, [pattern, words]) => text.replace(pattern, words), detail);

/** A control process explains every refusal, so a bare status is from something on the way. @param {number} status */
export const unexplained = (status) => (status >= 500
  ? `A proxy on the way could not reach the control center (HTTP ${status}).`
  : `Something on the way, such as a proxy or a network's sign-in page, answered instead of the control center (HTTP ${status}).`);
