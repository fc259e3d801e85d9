const JOB_ACTIONS = ['submit_job', 'cancel_job', 'set_job_priority'];
const OMITTED_KEYS = ['request_id', 'attempt'];

// The trail cuts a long body at any character, so it is read token by token. A string at the cut is skipped.
const JSON_TOKEN = /("(?:[^"\\]|\\.)*")(?!\.{3}$)(:?)|(-?[\d.]*\d|true)|".*$/gs;

/** Returns the request ID of the job that an event belongs to, or null if it has none. @param {Schema<'AuditEvent'>} event */
export function findJobId({ group, action, outcome, request_id: requestId }) {
  const hasJob =
    group === null
      ? JOB_ACTIONS.includes(action) && ['accepted', 'done'].includes(outcome)
      : requestId !== '' && !requestId.startsWith('automatic/');
  // A step of a job appends its name after a slash, which no job's own ID contains.
  return hasJob ? requestId.split('/')[0] : null;
}

/** Turns a request's JSON body into `key: values` pairs, without the unset fields. @param {Schema<'AuditEvent'>} event */
export function summarizeDetail({ group, detail }) {
  const bodyIndex = detail.indexOf(' {');
  if (group !== null || bodyIndex < 0) {
    return detail;
  }
  /** @type {{key: string, values: string[]}[]} */
  const fields = [];
  for (const [, string, colon, literal] of detail.slice(bodyIndex).matchAll(JSON_TOKEN)) {
    if (colon) {
      fields.push({ key: JSON.parse(string), values: [] });
    } else if (string || literal) {
      fields.at(-1)?.values.push(literal ?? JSON.parse(string));
    }
  }
  const pairs = fields
    .filter(({ key, values }) => values.length > 0 && !OMITTED_KEYS.includes(key))
    .map(({ key, values }) => `${key}: ${values.join(', ')}`);
  return pairs.join(' · ') + (detail.endsWith('}') ? '' : ' …');
}
